# One table for who waits and who is refused

**Status:** current.

## The problem

Five mechanisms in five packages judged one queue ([overload](overload.md), [reads-first](reads-first.md)), and the runs that had called for
each could not be repeated. Reads on a full core still took seconds, and one client's flood filled a queue that all clients shared.

Every figure here is from seven cores of a shared VM with a load average of 25 to 55 on 32 cores. The same run's CPU for a request varied by half
within minutes, so runs were alternated, and only large differences mean anything.

## The suite

`.ci/overload` plays six overloads. It leaves out the full network, which the fault tests in `lab/scenarios` cover, and a storm of logins.
One run each, before `35275a3` and with it:

| Case | Longest read before | After | Requests answered a second |
|---|---|---|---|
| `crowd`: one core, 8,000 connections, 20,000 readers and a replica's full share | 1.87 s | 999 ms | 55,000 and 63,000 |
| `flood`: the same core, 90,000 reads a second | 5.0 s | 2.48 s | 32,000 and 39,000 |
| `writes`: three replicas on one core, 15,000 writes a second | 563 ms | 449 ms | 8,900 and 7,200 |
| `swap`: three replicas on two cores. The outage was too short to force an install, and has been lengthened | 657 ms | 454 ms | 39,000 and 41,000 |
| `restart`: three replicas on one core | 268 ms | 248 ms | 7,600 both |
| `reconnect`: 8,000 clients, one core | 198 ms | 182 ms | 7,300 both |

In `reconnect` the slowest greeting went from 1.27 to 2.13 s, and both fail that gate. With the 300 ms limit below, another run had 563 ms for
`writes`, 275 ms for `restart`, and 874 ms for a `swap` with its install.

The lengthened `swap` sits at the limit for every build. `16c61bb` had 389 and 690 ms, the build before `35275a3` had 843 ms, and later ones had 874, 748, 516 and 844 ms.
The first pair made me suspect a regression, which the next four runs did not bear out. Its longest scan is slower than it was: 5-8 s against up to 4.8 s, with or without `35275a3`.
For `writes`, a pair gave 681 ms at `16c61bb` and 514 ms after.

## What changed

| Change | Why |
|---|---|
| The laps' own controller is gone (an admission time that shrank and grew, and a calm period) | It dated from before the queues, which now bound the same calls. A call's time in the lap counts towards its age in the queue |
| Queues serve clients in turn | With one line, 10,000 calls of one client made everyone's too old. Only a unit test shows this |
| A socket whose reply waits for its window is read in the next pass | The longest reads took three to seven laps: each window update waited behind every other socket. By itself it took `crowd` from 1.54 s to 957 ms, and `flood` from 2.10 to 1.50 s |
| A pass is shared by its likely length, among one goroutine for each two cores | A replica with six cores kept 2.4 busy and refused 97% of writes. On four cores the busy ones rose from 3.1 to 3.6, but the load generator was then the limit, and throughput rose by only 3 to 4% |

## When to refuse a read of one key

| Limit, into a lap | `crowd`: longest read; answers a second | `flood`: longest read |
|---|---|---|
| 1 s, as before | 0.96, 1.13, 1.26 s; 55,000-61,000 | 1.50, 1.88, 1.73 s |
| **300 ms** | 0.96, 0.73, 0.76, 0.74 s; 25,000-36,000 | 0.73, 2.80, 2.36 s |
| 200 ms | 0.72 s; 31,000 | 0.58 s |
| 300 ms, with `GOMAXPROCS=1` and not 2 | 0.75, 0.76 s; 35,000-37,000 | 1.13, 1.90 s |

With 4,000 connections, `16c61bb` had 0.95 and 1.07 s at 80,000-85,000 answers a second, and the 300 ms limit 0.60 and 0.58 s at 51,000-65,000.

**So the 500 ms were not kept on one core of this machine, and coming closer costs a third of the answers.** The limit is 300 ms because the promise
comes first. It can also refuse reads in laps of 300 to 450 ms that would just have been in time. `flood` showed no gain that stands out from the noise.

I had expected refusals to shorten laps much more. A profile of `crowd` has 27% in looking keys up and 10% in building replies, which a refusal saves.
It does not save the 28% in the poller or the 17% in `sendto`. A read arrives at a random point of a lap, so the longest waits twice the mean, and
20,000 readers fix the mean at 20,000 over the throughput. The limit therefore needs about 90,000 answers or refusals a second. This core made about 70,000.

## What stays, and why

- **Turns, and not threads at nice 10.** A prototype had shown the gain against bulk work that fills a core. In these profiles bulk work had already
  given way, and reads filled the core, so the suite could not have shown that a replacement holds. A starved thread also delays every collection.
  None was built. Password hashes, which take no turns, are the first candidate.
- **The throttle** moved into the package unchanged. It bounds the cost of writes to other replicas, which no age shows. It is not fair between clients.
- **Congestion,** the leader's window and the memory budget refuse for other shortages than processors, and are not in the table.
