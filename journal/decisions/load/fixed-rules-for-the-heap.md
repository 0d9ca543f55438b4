# Fixed rules for the heap, the rounds and a fleet's return

**Status:** current. It replaces [the dear heap](dear-heaps.md), and moves the start of [the wide pace](pacing-by-busy-processors.md).

## The problem

Under the full load with a file of 8 GB, release 6 was worse than release 5: a median read of 3.0 ms against 2.0, twice the memory, and a slower catch-up.
A review blamed three controllers that guess at the load: the heap's plan, the wide pace, and the "rush" of a fleet that connects. None had been timed by itself.

So a build of c44954ff got a switch for each. Runs had five replicas on 24 cores of a 32-core virtual machine, and the load on 8. **Each row is one run,** and no answer was wrong.
Two figures are the steady one and the one from the replica's return on.

## Each by itself

| At 250,000 machines; Kubernetes at 225,000 with real values | µs a request | Read p99, ms | Late-read s | Catch-up, s | Memory, GB | Held |
|---|---|---|---|---|---|---|
| Proxied, as it was | 150 | 21; 41 | 0.04 | 8.2 | 1.4 | Yes |
| No wide pace, and a heap that only doubles | 185 | 20; 33 | 0.02 | 7.4 | 0.7 | Yes |
| Kubernetes, as it was | 226 | 21; 27 | 0.004 | 4.9 | 0.4 | Yes |
| The same two changes | 298 | 20; 38 | 0.04 | 5.8 | 0.5 | No: watch delay p99 of 1.2 s |
| Direct with a thinned crowd, as it was | 86 | 14; 32 | 0.02 | 15.3 | 2.7 | Yes |
| No wide pace, and none for a rush | 102 | 16; 43 | 0.09 | 11.5 | 2.6 | Yes |
| A heap that only doubles, and is collected early | 95 | 23; 48 | 0.15 | 12.7 | 1.3 | Yes |
| One that Go collects, and a transfer that does not wait for the crowd | 95 | 17; 70 | 0.24 | 4.8 | 1.1 | No |

- **The wide pace pays in all three fleets:** 16 to 24% of the CPU.
- **Room for the heap pays only in the direct fleet,** where it is worth a tenth of the CPU and most of the crowd's late reads.
- **Starting a collection early showed no gain** over Go's own start.
- **A slow catch-up flatters the gate.** It is a share of the reads from the return until 5 s after the catch-up. The last two rows differ far less in late reads than in p99.

## The review's guess was mostly wrong

With all three off, the full load's median read was still 2.4 ms against release 5's 1.4 on that machine, and its memory 608 MB against 397. Two other changes were to blame.

| Cause | How it was found | Rule now |
|---|---|---|
| 2fc90615 had two passes over the sockets always share a read round | Serializable reads were hardly slower: 0.9 against 0.8 ms | A round starts at once if the last is back. Otherwise they are 1.5 ms apart, as before. Between zones a round is always out, so the fleets keep that saving |
| Every leaf that was read went into the cache, if all would fit in half of it. The 5 million keys just did | Heap profiles of one replica: 141 MB of leaves against 57 | They must fit in a quarter |

## Chosen

| Was | Is | Why |
|---|---|---|
| Up to 3 GiB of room for a heap with many pointers | 64 KiB for each open TLS connection, up to 1 GiB | That is most of a handshake's garbage. No request can earn it, and nor does a load in plain text |
| Collections started early, hesitated, came sooner while a voter was away and later in a rush | Go starts them | No gain showed, and two of the four described the benchmark |
| A rush tripled the pace | Deleted | A crowd fills the processors, and the wide pace is then as long |
| A transfer waited up to 8 s for a rush | Deleted | With the whole crowd on 20 cores, read p99 was 76 ms with the wait and 74 without, and the catch-up 12.5 s against 7.7 |
| The pace widened from 40% of the processors, and fully at 65% | From 55%, and fully at 70% | The full load keeps 40 to 48% busy. The fleets keep 58 to 72% busy without the pace, and get all of it near their limits |

**The wide pace stays, with its trials.** I found no fixed rule that does its work.

| Fixed rule | Why it was not built |
|---|---|
| By the rate of requests | A replica gets 13,000 a second under the full load and under Kubernetes' |
| By the rate of writes | Clients that wait for each reply reach the fleets' rates. By calculation 96 of them would lose two fifths of their throughput |
| By the round trip to the peers | A fleet in one zone would get nothing |
