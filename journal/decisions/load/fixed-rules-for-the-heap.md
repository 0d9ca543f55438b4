# Fixed rules for the heap and the rounds, and the controllers that stay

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
- **Always starting a collection early showed no gain** over Go's own start.
- **A slow catch-up flatters the gate.** It is a share of the reads from the return until 5 s after the catch-up. The last two rows differ far less in late reads than in p99.

## The review's guess was mostly wrong

With all three off, the full load's median read was still 2.4 ms against release 5's 1.4 on that machine, and its memory 608 MB against 397. Two other changes were to blame.

| Cause | How it was found | Rule now |
|---|---|---|
| 2fc90615 had two passes over the sockets always share a read round | Serializable reads were hardly slower: 0.9 against 0.8 ms | A round starts at once if the last is back. Otherwise they are 1.5 ms apart, as before. Between zones a round is always out, so the fleets keep that saving |
| Every leaf that was read went into the cache, if all would fit in half of it. The 5 million keys just did | Heap profiles of one replica: 141 MB of leaves against 57 | They must fit in a quarter |

## Deleting too much

c5e6a0eb gave each TLS connection 64 KiB of room, and deleted all that dealt with a rush or an absent voter. I had judged by one pair of runs that the transfer's wait gained nothing: 76 ms with it and 74 without.
But the host had taken a core in the first of those, and neither was beside the old build. When they took turns, the direct fleet was lost.

So each rule got a switch again. These runs have the whole crowd, with the replicas on 20 cores and the load on 12. *Early* is a collection while a voter is away, *pace* is the rush's threefold pace, and *wait* is the transfer's.

| Room for a connection | Rules | Read p99 from the return on, ms | Late-read s | Dials timed out | Catch-up, s | Memory, GB |
|---|---|---|---|---|---|---|
| c44954ff, two runs | All | **46, 48** | 0.12, 0.10 | 0 | 14.8, 8.5 | 2.9 |
| 64 KiB, two runs | None | 68, 65 | 0.36, 0.33 | 6,295; 2,064 | 7.1, 6.3 | 2.3 |
| 64 KiB | None, and the wide pace from 40% | 72 | 0.50 | 8,210 | 7.3 | 2.3 |
| 64 KiB | Early, pace | 106 | 0.75 | 7,631 | 7.8 | 2.3 |
| 64 KiB | Early, wait | 54 | 0.22 | 196 | 10.3 | 2.3 |
| 64 KiB | Pace, wait | 56 | 0.22 | 0 | 9.5 | 2.4 |
| 64 KiB, two runs | All | 102, 52 | 1.14, 0.15 | 7,941; 0 | 17.1, 7.9 | 2.3 |
| **96 KiB** | **All** | **46** | 0.12 | 0 | 13.1 | 2.8 |

The run of 102 ms was the first on its machine, whose host kept some processors waiting. At half the size, *early* alone gave 98 ms, and all three 41.

- **The transfer's wait is worth the most.** Without it the handshakes lose their processors, dials time out and are made again, and the crowd grows.
- **The other two are worth a few ms each,** which is within the spread of single runs.
- **With 64 KiB the room ran out about 4 s after the return,** still within the crowd. With 96 no healthy replica began a collection in the first 6 s.
- The gate is 50 ms, so this fleet is held with no margin, as it was before.

## Chosen

| Was | Is | Why |
|---|---|---|
| Up to 3 GiB of room for any heap with many pointers | 96 KiB for each open TLS connection, up to 1.5 GiB | That is a handshake's garbage. No request can earn it, and nor does a load in plain text |
| Collections started early by two reserves, hesitated, and were put off in a rush | Go starts them. While a voter is away, a heap of over 2,700 such connections is collected when it has doubled | That frees the room before its clients come |
| In a swap, a dear heap kept to what it had held, or 2.25 times what was live | Every heap keeps to a tenth over what it held, or 1.5 times what is live and the room of the connections made since | My first rule counted all open connections. A model-run review saw that a quiet fleet's replica could then triple in a swap |
| A rush tripled the pace, and a transfer waited up to 8 s for it | The same | See above. The full load has no rush, so they cost it nothing |
| The pace widened from 40% of the processors, and fully at 65% | From 55%, and fully at 70% | The full load keeps 40 to 48% busy. The fleets keep 58 to 72% busy without the pace, and get all of it near their limits |

[The full load](../../measurements/where-the-time-goes.md#the-swap-of-8-gb-under-the-full-load) then has release 5's memory, and its median read within 0.3 ms. Kubernetes at 225,000 was held, with a read p99 of 14 and 28 ms.

**Cost.** In single runs a request took 5 to 8% more CPU while there are processors to spare: 131 µs against 121 under the full load, 239 against 226 in Kubernetes, and 89 against 84 in the direct fleet. [Later runs](../../measurements/after-the-fixed-rules.md) of the full load gave 14%.
A replica of that fleet still takes 2.8 GB, where release 5 took 1.1. `GOGC=100` gives that back.

**The wide pace stays, with its trials.** I found no fixed rule that does its work.

| Fixed rule | Why it was not built |
|---|---|
| By the rate of requests | A replica gets 13,000 a second under the full load and under Kubernetes' |
| By the rate of writes | Clients that wait for each reply reach the fleets' rates. By calculation 96 of them would lose two fifths of their throughput |
| By the round trip to the peers | A fleet in one zone would get nothing |
