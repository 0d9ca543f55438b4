# Read replicas in a tree, and not raft learners

**Status:** current.

## The problem

Five voters hold 40,000 connections and 60,000 reads a second, but a larger fleet needs more replicas to read from.
Raft has learners for that. The leader sends each learner every entry, every heartbeat and every new commit index, and
answers each one's read rounds. At 6,000 writes a second a copy of the log is about 9 MB/s, so 200 learners would take
1.8 GB/s from the one machine that every write waits for.

A read replica is unknown to raft. It follows the applied log of an upstream, and passes it on to at most eight others.
Read rounds, writes and keep-alives go up the same edges, and are batched again at each hop.

## One file at a time, and then climbing

An empty replica needs a whole file. An upstream that sent it to k replicas at once would share its link and its CPU
among them, so all k would finish after k times the time of one, and only then could any of them pass it on. Sending to
one at a time doubles the sources in each round. From four followers that gives 4, 12, 28, 60, 120 and 232 replicas, so
100 take five rounds. Two at a time would triple the sources in each round of twice the length: three rounds, but six
times one transfer. This is arithmetic; only one at a time was built. It also means that a donor pins one image of its
file, and that a voter never does more for a crowd than for one newcomer.

Doubling builds a binomial tree, which is up to five hops deep where two would do, and each hop is a round trip on
every linearizable read. So the shape is mended afterwards: a replica more than two hops down looks for a higher place.
It has the file by then, so moving costs a handshake.

## What the runs on one machine found

The machine had 32 cores and was shared, at a load average of 45 to 110. Its timings show orders of magnitude only.

| Run | Result |
|---|---|
| 20 clusters with 5 read replicas each: 200 processes, idle | 6 to 8 MB of anonymous memory and 8 threads each, and 75 MB of disk in all |
| One cluster with 195 read replicas, started together | All served after 2.8 s. Then 72 kills and 72 pauses in 18 s, with a history recorded at 30 of the replicas: every promise held |
| 100 read replicas, one that fed 8 killed | The longest gap between linearizable reads on any other was 0.07 s |
| The same, with one that fed 7 frozen | 0.71 to 0.74 s on those 7, and at most 0.08 s elsewhere |

- **The leader fed three read replicas for good.** They had attached while the cluster was being founded. Sparing the
  leader was only checked when a feed opened, so any election would have had the same effect. A leader now says in its
  beats that it would rather be left, and those below it move (`58c9335`).

Reading the code with these runs in mind found four more, all changed in `6f40d66` and none measured alone:

- A replica that left a frozen upstream was sent back to it by the voter above, which still listed it. That would add a
  500 ms handshake timeout to the 700 ms of silence. The first search now skips the upstream just left.
- Every replica at depth 3 asked every voter for room each 5 s, even in a full tree. So the leader's work did grow with
  the tree. The interval now doubles, up to a minute.
- Each downstream had the same entries encoded anew. They now share the last frame.
- An idle replica woke to review its upstream and to sync an unchanged log. Both now wait for a reason.

### Many clusters under faults

41 copies of `swapline host`, each on its own loopback address, ran 40 clusters: 200 voters that kept 10 to 30 entries
of log. For 45 s each host paused, killed or terminated one of its replicas every few seconds: 285, 134 and 145 times
in all. Meanwhile four hosts lost their disks, and later 29 were killed together for 2 s. `swapline torture record` ran
against each cluster, at 30 requests a second. All 40 histories passed, with 30,985 acknowledged writes, 54,106 reads
and 188 installs seen. The slowest answer or refusal from a running replica took 297 ms. Killing a process keeps the
page cache, so this run says nothing about power cuts, and it had no partitions.

## The tree against learners

Raft membership is capped at 32, so both had 25 replicas beside five voters. Each process had `GOMAXPROCS=2`. Clients
were on eight of the 25, or on the voters in the first row. One 8 s run each, on the busy machine.

| Load | Design | The leader's cores | Its MB/s to peers | Write p50 / p99 | Linearizable read p50 / p99 |
|---|---|---|---|---|---|
| 300 writes, 2,000 reads/s | Voters alone | 0.78 | 2.1 | 3.4 / 9.7 ms | 1.4 / 5.1 ms |
| | Tree | 0.61 | 2.1 | 4.4 / 21 ms | 2.1 / 9.2 ms |
| | Learners | 0.83 | 14.4 | 180 / 344 ms | 55 / 467 ms |
| 1,000 writes, 5,000 reads/s | Voters alone | 1.16 | 6.4 | 3.3 / 13 ms | 1.4 / 7.6 ms |
| | Tree | 0.80 | 6.3 | 7.2 / 47 ms | 3.5 / 20 ms |
| | Learners | 0.88 | 46 | 2,750 / 4,850 ms | 2,160 / 5,240 ms; 11% failed |

The bytes are the solid figure: 29 copies of the log against 4. I had expected learners to show up as CPU on the
leader. They showed up as latency, with the leader under one core, which suggests one serial path that writes to 29
sockets in turn. I did not profile it, and a quiet machine would move the point of collapse. Learners remain what a
member is while it catches up; they are no way to scale reads.

## The goals

The plan was 50 machines, then 250, then 1,000. **None of those runs took place.** No machines were available: three
attempts over half an hour, at 256, 86 and 12 virtual machines, started none. So the goals that need
separate machines are unproven, and the rest were measured at the size that one machine allows.
[many-machines](../../measurements/many-machines.md) has the later runs.

| Goal | Verdict | Evidence |
|---|---|---|
| Reads scale at 80% of linear from 5 to 100 read replicas, to over 1,000,000/s | **Not measured** | From 1 to 12 on pinned cores: 97% of linear, or 83% of the best rate for each, reaching 563,000/s. That tests one level of the tree and no network. |
| The leader's CPU within 20% with 200 read replicas | Met, at 300 writes/s | 0.57 cores, against 1.00 before and 1.16 after. It fell because a crowded machine makes larger batches. Its bytes sent did not change. |
| Write p99 within 20% with 200 read replicas | **Missed** here | 160 ms, against 80 ms before and 7 ms after. By their CPU counters the 200 took 16 of the cores that the voters share, and they sync to the same disk. This machine cannot separate that from a cost of the tree. |
| A change reaches 40,000 watchers within 100 ms at p99 | Met on five voters; **missed** with read replicas | 78 ms, and 127 ms with 20 read replicas, from six changes each. On one machine they add hops and no cores: the replicas' use rose from 6 cores to 13. No profile was taken. |
| Those below a killed inner replica serve within 1 s, and no lease is lost | Met | At the full rates, with 12,000 connections on 20 read replicas and a victim that fed one, the longest gap was 0.13 s after a kill and 0.77 s after a freeze. No lease was lost and no answer wrong, but a lease outlasts these 10 s runs. Clients of the frozen process itself waited out their 5 s deadline, which failed the benchmark's 500 ms gate. |
| 100 joining take at most 6 times as long as one | Met if a transfer takes 8 s; **missed** at 4 s | Over capped links: 45.7 and 45.8 s against 8.1 s, and 26.2 and 27.3 s against 4.1 s. The logs show the five rounds of the arithmetic, each up to a second longer than a lone transfer. A new source waits for a beat before it accepts anyone, and then for a searcher to find it. With uncapped links and a 27 MB file, where cores are the limit, it was 2.5 s against 0.2 s. |
| An idle replica holds at most 30 MB | Met when fresh | 6 to 10 MB. Voters that had taken load in the last minute held 28 to 124 MB. |
| An idle replica uses at most 0.5% of a core | **Missed** | 0.6% for a read replica and 1.4% for a voter. See below. |
| 1,000 machines and 3,000 replica processes | **Not run** | The largest runs had 200 to 205 processes. |

### Where idle CPU goes

Profiles of 20 idle voters and 20 idle read replicas put 44% and 52% in the Go scheduler, parking and waking threads,
and much of the rest in socket calls. It is the count of wake-ups that matters: on this virtual machine a bare Go ticker
at 10 Hz costs 0.29% of a core. A follower wakes for ten ticks and ten heartbeats a second, and answers each heartbeat,
so it cannot reach 0.5% here at the default interval. Sending all beats in one wake-up took a voter that feeds four from
2.4% to 1.9%. I had expected the two timers removed from a read replica to bring it under the goal, and they made no
difference that this machine could show. It still wakes about twelve times a second: five beats, four checks on
watchers that may not exist, and three timers of a second. Slower beats would break the 1 s repair of a frozen
upstream, so the watchers' check is the next to remove. Stopping raft's ticks in an idle cluster was not tried.
[idle-cost](../load/idle-cost.md) has the later work.
