# Which of version 6's features are drawn together

**Status:** current as a record.

A model that wrote none of these features counted what the simulator and `swapline torture` draw, added what was missing, and ran fresh seeds from 3e941192 on. The machine was overloaded, so nothing here judges speed.

**No write was lost, and no read or event was wrong.** One promise was broken: [a token ended while in use](../bugs/credentials/token-in-use-ends-at-a-replica-with-a-longer-ttl.md). That is fixed.

## What is drawn

The counts are from builds with a probe at each path in the server, which was not kept. A cell is the number of runs in which both things happened. That does not show that they happened at the same moment.

| Pair | Simulator, at first | Simulator, afterwards | `torture`, afterwards |
|---|---|---|---|
| All counted runs | 225 | 875 | 82 |
| Differences, and a swap | 225 | 875 | 82 |
| A difference is swept after a compaction | 225 | 875 | 82 |
| Differences, and a restore of a backup or an archive | 181 | 783 | 53 |
| A difference is sent to a partial replica | 115 | 544 | 33 |
| Differences, and an upgrade from release 5 | 0 | 0 | 5 |
| Packed frames are read from the log, and packed pieces from a swap | 225 | 872 | 82 |
| Brief records and a lagging file, and a swap | 139 | 597 | 17 |
| A referral is resolved | 216 | 812 | 68 |
| The same, for a difference | 171 | 618 | 61 |
| A repeat gets its stored reply, and a leader is lost | 120 | 558 | 60 |
| A write with an ID goes as a difference | Not counted | 551 | 69 |
| Such a write is repeated | Not counted | 281 | 11 |
| A write with an ID runs as a job | 121 | 567 | 17 |
| A spare takes a place | 35 | 228 | 64 |
| The same, and a fault that rolls a disk back | 28 | 201 | 25 |

- **A wrong guess:** referrals were thought not to be drawn. Half of the watches have always asked for previous values.
- **Differences with IDs were rare,** since the client's load had no runs of similar values. With `together` and the client it now has, and wide transactions too. Without `together`, 3 seeds of 41 drew one.
- **`torture --replacements` is new.** It played 116 replacements and 143 spares. In the 15 runs whose histories were read, 58 of 71 had the heir's or the old voter's disk copied or reverted on the way.
- **The upgrade** needed no code. `--server` named a script that started release 5 at first, then either build while one voter stayed old, and then only this build.

CI draws none of the additions.

## Campaigns

| Runs | Seeds | Count | Failed |
|---|---|---|---|
| Simulator, at first | From 660000 and 663000 | 529 | 3 |
| `together` | From 661000 | 200 | 2 |
| `together,client`, with a first form of the new load | From 662000 | 96 | 1 |
| Simulator, after the fixes below | From 665000 | 314 | 0 |
| `together,client` | From 664000 and 666000 | 299 | 0 |
| The same, with only replacements, rollbacks and their disasters | From 667000 | 235 | 0 |
| The same, with regions | From 668000 | 27 | 0 |
| `torture --replacements --client`: 3 or 5 voters, some with `--together`, TLS, or torn power cuts | From 66100, 66200, 66500, 66600, 66700 and 66800 | 77 | 11 |
| `torture --together` through an upgrade | From 66400 | 5 | 1 |

Seeds 12, 5017 and 5064, which had failed before [the operator was mended](../bugs/faulty-tests/scripted-operator-missed-two-steps.md), each passed 8 runs of 8.

## Every failure

| Seed | What happened | Whose fault | Now |
|---|---|---|---|
| 661056 | A token ended in use, at a replica with a longer TTL whose file had lacked its session | The server's | Fixed |
| 660112, 661144 | An heir was removed, and so went on as a read replica. It was then wiped. A later `accept` waited for that disk, and named it | The operator's | It gives that disk up |
| 663020 | A restore to the time of a base gave one revision more than the base's name. The base had begun a job, whose write was sent 2 s before that time | The test's | One more is allowed, for that point alone |
| 663039 | A write at a read replica took 1.23 s when the leader lost power. That replica had been without an upstream since the fault before, and found one only 1.2 s later | Open | A wait for upstreams hid it, and was taken out again |
| 30932, which `go test` runs | A write took 1.10 s, in one run of about 450. One of the two survivors had been resumed 15 ms earlier, and needed a file | Open | So was a wait for the voters to catch up |
| 662037 | A write waited 3 s behind tiny jobs, with a round trip of 30 ms and syncs of 20. The new load had tripled the wide transactions | The new load's | It shares them out instead |
| 66103 | An heir on a reverted disk passed for a voter while it was a read replica, whose list of members is of read replicas | The new fault's | It looks at the role |
| 66712 | An heir was wiped, and the others rebooted. They asked for `swapline resume`, and nobody gave it: the empty disk had become a read replica's | The operator's | It resumes, and the cluster was seen to go on |
| 66208, 66403, 66500, 66505, 66510, 66605, 66610, 66616, 66710, 66802 | Reads waited over 500 ms. In 66505, writes also failed in the TLS handshake, and counted as unknown. In 66510, the proxy's caller had no token for 27 s, and its writes stayed unknown, as the manual says | Probably the machine's: each overlapped a benchmark that took all cores at a higher priority | Unchanged. All ten were run once more, mostly without that benchmark, and passed |

Each of the first six seeds of the simulator was run 8 times before and after its fix. Five failed 1 to 3 times before, 663039 never did, and none failed afterwards.
With those waits, 30932 passed 232 runs, which is too few to show that they helped. [A second reader](breaking-the-last-fixes.md#changed-tests) found that they weakened the test. So they are gone, and the late writes are a known issue.
The two slow writes are real all the same: after two faults in a row, a write can take more than a second.

## Other checks

- **Pruning the table of replies, on three processes.** After 8.4 million entries, with a voter away and the leader killed, each replica had forgotten the same number of 2,000 old replies, 1,977, and none of 1,000 recent ones. No repeat was applied, and the hashes agreed. The test's first two runs failed by taking a revision and an anchor from a voter that was still catching up.
  It took 12 minutes: `go test -tags faults ./internal/lab/scenarios -run ReplyWasPruned -timeout 40m -prune-replies`.
- **A poor try:** six runs of `torture` kept replies for only 2,048 entries. Five pruned a few slots, since the client reuses its own, and no write applied twice. Three failed as its anchors, which it keeps for 30 s, were then too old. A fourth sent a write with no token through the proxy, which the new load no longer does.
- **The model of replacements:** its larger scenario holds in 54,006,543 states, after 291 s.
- **`.ci/plants`** now requires the seed that finds a plant to pass without it. Of 46 plants, 45 were found. Among them `ack-before-sync` no longer compiled, and is mended. **`younger-history-wins` is out of date:** the function that it patches is gone, so the script still ends with a failure.

## Still not drawn

- A referral that cannot be resolved. The fall-back to whole events ran in none of these runs.
- Pruning of replies at its real size beside random faults or a swap: the voter that was away replayed the log.
- In the simulator: upgrades, TLS and migrations. On processes: an upgrade with the client, or with disk faults.
- A replacement beside a migration, a forced promotion or a switch of regions, at random. In `torture` it has the cluster to itself but for one upset, there is one spare, and `member` is left out.
- A repeat across a restore or a forced promotion.
- Brief records and the lagging file under a really heavy load. These runs only pretend one.
