# Pipelined reads, and what a lower median would cost

**Status:** current.

## The problem

There were two aims. Three voters on nine cores should answer 1,200,000 pipelined linearizable reads a second, and better 2,000,000. And at 66,000 requests a second from 4,000 clients,
the median read should take 1.2 ms, for 85 µs of CPU a request.

The machine was a shared 32-core VM whose speed varied by half. eadf1a9 answered 1,150,000 pipelined reads a second while nothing else ran, and 620,000 to 740,000 later.
So one process changed variants every 150 ms, in a random order, and each figure marked "in turns" is the median of its turns. Compare figures only within a row or a table.

## Pipelined reads

30 connections each keep 64 reads in flight, drawn evenly from 500,000 keys of 256 bytes. Each answer is checked against its key.

| Alternating runs of 2 s | Reads a second | CPU a read, µs |
|---|---|---|
| eadf1a9 | 744,000, 731,000, 715,000 | 9.8, 10.3, 10.5 |
| 7ab8988 | 968,000, 980,000, 1,051,000 | 8.0, 8.0, 7.4 |

That is 1.3 to 1.5 times. It would be about 1,500,000 on the idle machine, but the new build was never timed there. Its best run made 1,074,000.

| Each change by itself, in turns | Without: reads a second; µs each | With |
|---|---|---|
| A round leaves once it has 64 reads, and does not wait out its millisecond | 878,000; 7.73 | 1,074,000; 6.99 |
| The same, on a busier machine | 708,000; 9.69 | 755,000; 9.63 |
| A connection's calls share their additions to the metrics (`rpc/tally.go`) | 704,000; 10.31 | 755,000; 9.63 |
| Ranges are decoded and encoded without reflection | 950,000; 7.70 | 998,000; 7.31 |
| A round's shares run on reused goroutines | 978,000; 7.56 | 998,000; 7.31 |
| A call's two frames skip the framer | 970,000; 7.36 | 998,000; 7.31 |
| Not kept: prefetching a share's places in the extents' tables | 1,002,000; 7.35 | 998,000; 7.31 |

Rounds of 128 or 256 made 998,000 and 994,000 where 64 made 1,074,000. On the busier machine 128 was 3% ahead.
The prefetching took 5% off the search and cost 3% itself, as it had [when tried for one record](../storage/lookups.md).
Two changes were not timed apart. Streams are chained in a table of the connection's own, where the map had been 2% of the profile. A record's guessed place now counts its place within a revision.

The first encoder dropped the keys of small lists, which travel as a message's unknown fields. A test with etcd's lock caught that before it reached main.

**The bound.** 2,000,000 would need 4.5 µs a read with no core idle. Of a read, 26% is its record, and 18 of those are the system call and its copy from cold memory. The index is 15%, reading
the request 15%, the reply 14%, sockets 6% and the scheduler 6%. With only 640 reads in flight at a replica, an eighth of the cores also idle.
A cache of records would save the system call, but for evenly drawn keys it must hold the whole store. The poller used 0.4 of a core, so no event loop was added.

**On a quiet machine, later.** The guess of 1,500,000 was wrong, and **1,200,000 is missed.** Nothing has regressed since 7ab8988.

| Alternating runs of 2 s | Reads a second | CPU a read, µs | Cores in use |
|---|---|---|---|
| 7ab8988 | 873,000, 942,000, 951,000 | 9.4, 8.7, 8.6 | 8.2 |
| A build near a5da3349 | 882,000, 967,000, 927,000 | 9.4, 8.5, 8.8 | 8.2 |
| The same, with 256 in flight on each connection | 1,030,000, 1,061,000 | 8.4, 8.2 | 8.7 |

Another quiet machine gave 811,000 to 844,000. At 8.2 µs nine cores can make 1,100,000, and the aim needs 7.5 µs with none idle.
The profile is flat, and its top is misses of the processor's cache: 7.6% in the first touch of an index entry, 5.1% in the kernel's copy, 4.6% in prefetches and 4.7% in finding the file's page.

`swapline bench` can make a like load. Its values are twice as large and its client is dearer, so on five cores it showed 371,000 where the driver above showed 484,000:

```sh
swapline bench --replicas 3 --machines 30 --readers 1920 --serializable 0 --even --small-values --data 250MB \
  --reads 0 --writes 0 --keep-alives 0 --scans 0 --fault none --workers 3   # a worker for each 120,000 reads a second
```

## Three workloads that seemed slower

Single runs of `bench wide` had put these 8 to 29% behind the third release. With five replicas on six cores, in alternating pairs, they do not differ beyond the noise. Two were at a quarter of their size.

| Workload | afa046f7, with notes for keep-alives | 9055fe2 |
|---|---|---|
| `reconnect`, 10,000 clients, ms | 533, 433, 505, 600 | 626, 467, 567, 472 |
| `crowded-swap`, 5,000 readers, ms | 266, 166, 182, 162 | 231, 175, 143, 145 |
| `large-values`, s | 1.43, 1.83; and 0.49 at a quarter | 1.35, 2.20; and 0.63 |

`crowded-swap` was behind in three pairs of four, by 12% in the mean, so a small loss is not ruled out. It caught up 31 to 41% sooner in each.

## Clients that ask now and then

Five voters, ten reads to a write. At eadf1a9 a read's 1.5 ms were 0.5 in its socket, 0.14 in the poller's pass, 0.26 in the poll and 0.12 among the round's answers.
The rest, about 0.5, is the client and the kernel. Waiting for the applier was nothing at the median.

| The poller's pause, in turns, two runs on 20 cores | Read p50, ms | Write p50, ms | CPU a request, µs |
|---|---|---|---|
| **1 ms** | 1.58, 1.76 | 2.76, 3.24 | 111, 111 |
| 0.75 ms | 1.39, 1.55 | 2.76, 3.26 | 120, 119 |
| 0.5 ms | 1.17, 1.36 | 2.65, 3.05 | 136, 127 |
| 0.3 ms | 1.01, 1.11 | 2.60, 2.83 | 156, 149 |

Each pass, with its poll and its forwarded writes, costs the cluster 200 to 300 µs however little it finds. **So both aims are missed, and the pause stays.** Half of it would about reach the median,
for a fifth more CPU, and CPU is what limits a fleet. To try it, halve the pause in `poller.run` and the rounds' relaxed spacing. Whole builds, one run each, did not differ beyond the noise:
eadf1a9 had 1.54 ms and 114 µs, and 7ab8988 had 1.71 ms and 116 µs.

| By itself, in turns, on 10 cores | Read p50, ms | CPU a request, µs | Kept |
|---|---|---|---|
| No client passes for eager by chance | 1.46 to 1.49 | 92.0 to 88.8 | Yes |
| A gathered round starts while the last is still in flight | 1.49 to 1.44 | 88.8 to 89.4 | Yes |
| The poller prefetches the next two connections | 1.51 to 1.47 | 92.3 to 92.4 | Yes |
| Links delay TCP's acknowledgements | 1.47 to 1.46 | 92.4 to 92.0 | No |
| A poll sets no timer | 1.46 to 1.48 | 92.0 to 91.2 | No |
| Nor does it go through the route's contexts | 1.48 to 1.48 | 91.2 to 91.2 | No |
| Links and the poller wait in the kernel, each on its own thread | 1.63 to 1.91 | 91 to 105 | No |
| `GOMAXPROCS=2`, in separate runs | 1.50 to 1.80 | 98 to 93 | No |

A client with 16 requests a second sent eight in quick succession once in 2,000, which turned pacing off for about 7% of the time. The first row ignored eagerness altogether; the code now asks for 16 in succession.

Go's scheduler and its wake-ups are a fifth of the CPU, and I expected threads of their own to save half of that. They cost more, probably because whatever such a thread makes runnable must then wake another.
Aligning all replicas' passes to one clock, and spacing the followers' forwarded writes apart from the passes, saved no CPU in a run whose latencies were spoiled by the host.
Not built: polls on connections of their own, read and answered by the poller. By arithmetic that saves up to 16% at a pause of 0.5 ms. But a busy poller would then delay every other replica's reads.
