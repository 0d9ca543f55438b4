# Trying to break the serving path

**Status:** current as a record.

A model that had written none of the code tested what had changed on the serving path since 286cadd5. It read the code for likely holes, and then tried them on real processes, on a busy machine.
It wrote the fixes below itself. Another model [read two of them later](#a-second-reading).

No write or lease was lost, and no read was stale. The first three finds have one cause: **a mechanism was tried only on the load that it was built for.**

## Finds

| What happened | Cause | What was done |
|---|---|---|
| **Slow clients held up a quick watcher for seconds** (watch-10) | A crowd behind its own slow link passed for a full link | [Waiting streams send probes](../decisions/watches/sharing-the-link.md#a-crowd-behind-a-slow-link-of-its-own). The median went from 3.4 s to 2 ms |
| **`kubectl get events -w` printed `<unknown>` rows**, and `etcdctl watch` printed progress | Go's client got progress unasked after each compaction | [It is off by default](../decisions/watches/idle-progress.md). Both print nothing again |
| **A flood of 6,000 puts took another user's median from 4 ms to about 80** (access-16) | It earned a load's credit as it began, and kept it | [A pile that stands loses its credit](../decisions/load/a-load-is-no-flood.md#a-flood-that-earned-a-credit). The rest is a known issue |
| A watch through package `client` ended as compacted needlessly (watch-2), in seeds 731315 and 731380 | After a move it resumed from its last event, and not from the later header | It resumes from the header, if the replica is Swapline's. The seeds did not fail on each repeat, so a unit test holds this |
| Eight of 401 fresh seeds did not recover from a disaster. Six of the seven that were repeated fail on 286cadd5 too | In 731006, 731086, 731206 and 731238, `accept` waits for a read replica that has another's disk, and the simulator's operator never gives it up. In 731185 two read replicas expose a fork before the operator expects it. 731205, 731243 and 731369 end in the same error | Open. The replicas refuse to answer, so the fault seems to be the operator's |
| In seed 731390 a replica exited again and again: its `identity.json` named version 7 | Probably the seed's damage, which then passes for a later build's file | Open |

## What held

| What | Check |
|---|---|
| Polls beside raft | `torture --secure`: five seeds of 40 s with all faults, and three of 30 s with two of five voters on release 5. 70,000 reads and 250 faults. 390 of 401 simulated seeds passed, and 23 of 24 with the client after its fix. That one, 731510, waits for a read replica as above |
| Chains that are verified once (access-3) | A known certificate that expired, was revoked, or lost its issuer or authority was refused on its open connection and on a new one. Another client kept its own. The client now hears only `bad certificate` |
| Handshakes and keep-alives | 1,500 newcomers with leases of 3 s joined a replica with four full cores and `GOMEMLIMIT=200MiB`. The last took 1 s, as on 286cadd5. No lease was lost, no answer was out of order, and the peak was 110 MiB |
| Previous values, and events from memory | Nine watchers that stall, under rewrites, compactions and a defragmentation: 111,000 events and their previous values were right |
| Smaller floods, and lists (access-16, access-18) | One user with 500 puts, four with 500 each, eight with 64 each, and one with 200 lists: another user's median was 8 to 36 ms, near that on 286cadd5 |
| A lone client with busy neighbours | Its median put took 1.5 to 2.6 ms, against 1.4 to 2.0. Reads were equal |

The first measurement of the flood had the other user in the flood's own process, which overstated its median. The figures for 6,000 puts are from a process of its own.

## Tests and promises

No test's limit, timing or seed had been loosened, and no line of the guarantees narrowed. The agent's test no longer checks that a stale report is fenced.
The manual's definition of a flood had become narrower, which hid the third find.

## Only read, or not tried

Lists at a lagging replica, compression outside raft's lock, and progress beside previews were only read, beyond what torture and the simulator reach.
Not tried: a cgroup's limit, a heap large enough to be dear, distant clients, older Go clients, Node's and Python's clients, etcd's proxy, and tokens on the short way of a keep-alive.

## A second reading

| Fix | Found |
|---|---|
| The rule that takes a flood's credit | [Two faults](../decisions/load/a-load-is-no-flood.md#a-flood-that-earned-a-credit), both fixed. One failed a test in a fifth of its runs |
| The link's probes | No fault, by reading. A write is counted before the kernel has it, so a probe can pass one that is only waiting for its thread. That frees too much of the window for one look. Each look also walks all waiters under the link's lock |
