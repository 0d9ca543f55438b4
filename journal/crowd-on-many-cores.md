# A crowd on many cores

## The problem

With 20,000 closed-loop readers aimed at a swapping replica, on top of the full load, the longest read took 892 ms and a catch-up ten times as long as usual ([the-line](the-line.md#what-is-still-missed)).
The load generator's laps were sometimes as long, so it was not known whose wait that was.

Every run here is `swapline bench --scene crowd --data 2GB --whole-files --steady 8s`, with replicas on 22 cores, the load on 10 and data in memory. **The VM was shared,** and each row is one run.

| Run | Other work on the VM | Before the swap: answers a second; read p99; longest | In the swap | Catch-up |
|---|---|---|---|---|
| 1. `6a6031c`, 8 workers | Heavy | 279,000; 328 ms; 602 ms | 188,000; 573 ms; 1.31 s | 52 s |
| 2. `fe4688a`, traced | Heavy | 187,000; 410 ms; 640 ms | 161,000; 475 ms; 1.13 s | Over 25 s |
| 3. `9ad7db8`, traced | Some | 335,000; 369 ms; 766 ms | The tracer crashed, see below | |
| 4. `6a6031c`, traced | 0 to 6 cores | 298,000; 250 ms; 517 ms | 239,000; 328 ms; 611 ms | 33 s |
| 5. `3125f9e` | Almost none, then 3 to 10 cores from 18 s into the swap | 420,000; 156 ms; 342 ms | 256,000; 573 ms; **1.44 s** | 21 s |

Runs 2 to 5 had 10 workers.

## Whose wait it is

**The median is arithmetic.** 20,000 readers that ask again at once wait 20,000 divided by the rate: 55 ms at 360,000 a second. Only more answers shorten it. In run 5 the workers had all
10 cores busy, and the replicas 18.5 of 22. The victim takes about ten cores before the swap. I had expected idle cores beside it, but the whole VM was about 10% idle in the swap.

**On a quiet machine the tail is mostly the generator's.** In run 3, over 5 s, the victim read no socket later than 256 ms, and 99.5% of its passes were within 128 ms. The generator saw 766 ms, with laps of 908.
Each worker ran on all ten processors, so I infer that one's collection took the others' cores. With closed-loop readers each now keeps to its share (`3125f9e`). Its waits still count as latency.

In run 5 the victim read every socket within 64 ms over 5 s before the swap, and within 256 ms for the swap's first 11 s. The rest was not sampled. The workers fell from 8.6 cores to about 6 when the other work began, and lagged by
up to 389 ms, which probably explains the 1.44 s. The run kept no record by the second to prove that.

**On full cores it is the server's too.** In run 2 most passes were over 128 ms old, and a trace of the swap showed the world stopped for 23% of the time.

## What was changed

| Finding | Change | Effect |
|---|---|---|
| A change of GOMAXPROCS waits for a collection, and held a lock that `cores.Most` needed. The poller calls that every 50 ms, so it could stand still until marking ended, up to 184 ms. Found by reading | `Most` takes no lock (`fe4688a`) | Not seen by itself |
| The count changed 10 to 17 times a second. On full cores each change stopped the world for 12 ms, and up to 51 | It does not fall while requests queue (`9ad7db8`) | One change in a traced second, against 10 and 14 |
| Bulk work rested whenever requests queued, even beside idle cores | It does not while 2.5 of the process's cores are idle and within its quota (`9ad7db8`) | Not seen by itself, since the cores were seldom idle |
| The line's speed included the quiet poller's waits for company, and any stall under 200 ms. A pass that ended early could be charged the whole uptime | Only passes that leave sockets waiting are measured (`afcdfda`) | A model of a 150 ms stall got refusals before, and gets none. That fits the 30 needless refusals in `watchers`, which was not run again |

On one core nothing changed that could be seen. In three alternating runs of `.ci/overload`, the longest reads of `crowd` were 425-472 ms before and 428-489 after, and those of `flood` 431-475 and 414-484.
This VM's cores are quicker than those that [missed the limit](the-line.md#measured), so the forecast's limit was left alone.

## What is still missed

- **No run of the swap kept 500 ms,** and none was on a machine that stayed quiet. The gate on scans fails too, with 1.6 to 4.5 s.
- **The victim marks for half of the swap.** It allocates about 750 MB a second, much of it for forwarded replies, and the swap's memory ceiling makes that 5 to 12 collections a second. Cheaper forwarding is the next gain.
- **Readers wait for locks.** In run 2 the poller's lock and the round's batcher each cost about one reader of the eight, so more readers were not tried.
- **Go's execution tracer crashed the victim** in run 3, in `runtime.traceStack`, while it followed frame pointers. That code runs during a trace from `/debug/pprof/trace`. The cause is unknown.

## The hang that was not found

Loading data into a lone replica on one core had hung twice in about 1,700 starts, both of `bcd3159`. A reading of `cores`, the gate, the line, `conn.unread`, flow control and the handlers' queue found no lost wake-up and no deadlock.
A loop that would have saved the stacks then started and loaded `bcd3159` 668 times, and main 416 times, with no hang. At the earlier rate that is too few to rule out either.
