# Late reads after a return

**Status:** current.

## The problem

At 350,000 Kubernetes machines, one gate failed: the read p99 from the replica's return on was 68 ms, against 16 ms before the fault. A third of the cores were idle on average.

All 6,104 late reads came between 0.3 and 1.3 s after the return. In that second a wave of writes, the file and the watchers' missed events ran at once, and the replicas used 20 of 24 cores, with others lost to the host.
Once the events were made up, the file went on at full speed with 17.6 cores in use, and no read was late. Three fifths of the late reads were at healthy replicas.

## Where they waited

A patched build logged each stage of a read round, and how long its threads stood in the kernel's run queue. Five replicas shared 13 cores, at 350,000 machines. The figures are for the first two seconds, by quarters.

| Suspect | Finding |
|---|---|
| The kernel's run queue | About three threads of **each** replica were waiting at any time, against one before the return |
| Finding the index | A median of 4 to 22 ms, against under 1 ms, on every replica |
| The applier | Up to 50 ms behind on every replica, and 118 ms on the lender. So healthy replicas forwarded reads too |
| Helpers | As far behind as those who asked. A read waited up to 50 ms there, whatever its own replica had reached meanwhile |
| The returning replica's wait for its own applier | Only in its first rounds |
| The log's syncs | A median of 1 to 6 ms |
| The collector | It stopped the world for 8 ms at most |

My first guess was the lender's six processors, filled by readers that Go gives no lower priority. Its goroutines did wait longest, but its peers' reads were late too.

## What was tried

One run each, on those 13 cores at 320,000 machines. That is too many for them, and the rest of the machine and the disk were busy. The run with no change did not finish in the time allowed.

| Change | Late-read seconds | Watchers current | Caught up |
|---|---|---|---|
| A forwarded read is answered here if the file gets there first | 0.31 | 3.7 s | 8.4 s |
| The transfer's threads at nice 8, at both ends | 0.25 | 2.6 s | 8.2 s |
| The lender's readers as well | 0.18 | 4.0 s | 6.8 s |
| The transfer stops while events are made up, for 1.5 s at most | 0.20 | 2.0 s | 10.2 s |
| That, and the first | 0.16 | 3.2 s | 10.4 s |

The first (a5b5786) stays because it can only shorten a wait: in its test a read takes 25 ms in place of 65. These runs show no gain from it by itself.
A lower priority was not landed. For the lender it delays the watchers, and for a transfer any busy neighbour would then set the pace. Its gain here is within the noise.

## The events go first

The events are due within a second, while peers answer reads for as long as the file takes. So while a backlog of events is coming, the receiver pauses 10 ms after each frame, for the first 2 s of a file at most.
It does not stop, so no limit on silence had to change. A replica with no watchers, or few missed events, loses nothing.

Alternating runs of five replicas against a5b5786, on a busy machine. Each ended one second after the catch-up, so its p99 is harsher than the gate's.

| | Late-read seconds | Read p99, ms | Watchers current, s | Caught up, s |
|---|---|---|---|---|
| 280,000 machines on 13 cores, the load on 3: before | 0.018, 0.034, 0.074 | 42, 46, 54 | 1.64, 1.75, 1.74 | 3.0, 3.7, 3.8 |
| After | 0.007, 0.002, 0.002 | 29, 27, 30 | 2.23, 1.38, 2.23 | 6.9, 5.0, 5.2 |
| 230,000 machines on 11 cores, the load on 5: before | 0.051, 0.067, 0.044 | 51, 51, 49 | 1.88, 1.35, 1.44 | 3.6, 5.1, 3.5 |
| After | 0, 0.007, 0.060 | 27, 37, 50 | 0.92, 1.12, 1.48 | 4.3, 4.3, 4.9 |

**It costs the catch-up about as long as the events take,** which is a second or so. That is also paid where each replica has idle cores of its own, although there the events get the link to themselves.
With the load on three cores, the watchers were later in two runs. The generator's laps for streams were 200 to 400 ms there, so it was probably the limit.

## What is left

The lender takes up to 2.8 more cores for that second, and the returning replica still forwards reads to it. The direct fleet's late reads come from reconnections and broadcasts, and it was not measured with these changes. Nor was the proxied fleet.
Staging on a slower shared disk was not looked into.
