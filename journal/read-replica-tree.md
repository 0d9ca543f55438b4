# Read replicas in a tree, and not raft learners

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

Reading the code with these runs in mind found four more, all changed in `6f40d66` and none measured by itself:

- A replica that left a frozen upstream was sent back to it by the voter above, which still listed it. That would add a
  500 ms handshake timeout to the 700 ms of silence. The first search now skips the upstream just left.
- Every replica at depth 3 asked every voter for room each 5 s, even in a full tree. So the leader's work did grow with
  the tree. The interval now doubles, up to a minute.
- Each downstream had the same entries encoded anew. They now share the last frame.
- An idle replica woke to review its upstream and to sync an unchanged log. Both now wait for a reason.
