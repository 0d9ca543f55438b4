# The longest reads beside 20,000 readers lay in the load generator

**Status:** fixed in part. The servers were not changed.

**Found by** a model-run benchmark of release 6, in which the longest read of the `crowd` scene took 352 to 607 ms, against a promise of 500.

**Where they waited.** A patched generator noted, for each slow read, when its socket had become readable and when it was read. The replicas had 24 cores and the load 8, with 2 or 7 GB of data. The load's cores are full in this scene, so the median read's 52 ms is simply one lap of a worker's loop.

| Read, ms | Readable after, ms | Why it lay unread |
|---|---|---|
| 490 and 473, within 1.1 s of the return | 11 and 155 | Their connections had windows of 500 to 650 KB, which only a watch's backlog opens so far. A visit took 128 KiB, and the socket then went to the back of the line |
| 518 and 507, 2 s after the return | 107 and 96 | The workers stalled: they also sent requests 336 ms late. A bystander waited 105 ms at most |
| 250 to 350, in any second | 2 to 100 for the first part | A large reply needs a second window, and so a second lap |

The notes cover three swaps. In them no socket took over 249 ms to become readable, though it may have been so for an earlier reply. Over seven swaps, a bystander outside the workers never waited over 175 ms. The longest read of those was 627 ms, in the workers' stall, counted from when it was due.
With the same 20,000 readers at one replica on about seven cores, where the server is the limit and there is no swap, the longest read took 188 to 236 ms in four runs.

The stalls came about every 10 s, as the workers' collections do. The workers allocate alike, so they begin together, and each marks on every one of the load's cores.

**Fix.** The gate and the load are as they were.

- A visit to a socket that owes a reply reads more, the longer that it has waited (`lab/client/frames.go`). The next run had no read of the first kind among the slowest.
- The workers collect one after another (`lab/fleet/heap.go`). On a machine that was too busy to judge, alternating runs had longest reads of 330, 318 and 634 ms without that, and 262 and 711 with it.

With both, three runs at 2 GB on a quiet machine had longest reads of 402, 325 and 355 ms, and a bystander 153 at most. Release 6, under the same generator, had 311, 342 and 325.

**Tried.** Two processors for each worker, so that a collection takes only one more. Requests were still sent up to 147 ms late.

**Tests.** `TestAVisitReadsMoreOfInputThatHasWaitedInFrontOfAReply` and `TestWorkersTurnsToCollectAreEvenlyApartWheneverTheyLook` check the rules, and not the times.

**What is left.** A worker whose core is full has laps of 50 to 200 ms, and a large reply takes two. So this scene cannot show a longest read of 250 ms on eight cores, whatever the servers do. The row `same, at a bystander` has their delay alone.
