# The direct fleet through a dark zone and a rolling restart

**Status:** current, but for hanging up at the hello, which was [removed](../../bugs/client-libraries/drained-replica-hangs-up-at-the-hello.md), and giving way, which [now has a bound](../../bugs/faulty-tests/a-thinned-crowd-passed.md).

## The problem

The direct fleet was [held through both at 125,000 machines, and missed at 250,000](../../measurements/failures-at-250000.md#what-stands-in-the-direct-fleets-way). Reads waited 3.4 and 4.6 s, and the load generator was about that late.
I expected its handshakes to be the cause in both. In the dark zone they were not, and in the restart most of them were the servers' fault.

**The restart.** A drained replica keeps its port open, and gave every gRPC client a whole mutual handshake before it hung up. Clients dial again every second or two until it is back.
In a small run, 2,250 clients of one replica made 8,166 dials. So the restart's "90,000 handshakes" were probably over 300,000, at both ends, and the load has two spare cores.

**The dark zone.** About 160,000 reads are sent again within a second, most of them in its last half. Three things in the generator made them late:

- Retries were timers, and timers got 64 writes a turn, while new requests got all that they needed. So 9 core-seconds of work, by estimate, drained through two spare cores.
- For the 12 s before that, 71,000 leases repeated their keep-alives twice a second, to frozen replicas. That is more than all other requests, and in the middle run below the timers were up to 3.8 s late before clients noticed.
- The deadlines of pings were among those timers. So clients noticed late, which no figure showed.

In that run's profile of the 11 s around the burst, handshakes were 6%, and sends 42%.

## What was changed

| Where | Change | What it gains by itself |
|---|---|---|
| Server | Once clients with some kind of hello have been seen to wait for the settings, a drained replica gives that kind 100 handshakes a second, and hangs up on the rest at the hello (`rpc/redials.go`) | A redial costs the server 370, 332 and 321 µs, against 840, 826 and 793. Its client pays 505 to 536, against 770 to 838. Timed alternately, at 1,000 a second, so a tenth still got a handshake |
| Load | Retries go in the order in which they were due, among new requests. While those are late, timers and streams have short turns, until they are eight times as late. Pings' deadlines are never put off | With this alone, the workers that had most of a core were about 0.5 s late, and those with half of one 2 s |
| Load | A keep-alive is not repeated to a frozen replica, which would never read it | Timers are at most 9 ms late before clients notice. That run also had its workers pinned |
| Load | The socket of a silent replica is closed on a later turn | Closing falls from 12% of the burst's profile to 2% |

A kind of hello is its ciphers and protocols. One that has ever sent a call at once, as [nginx does](../../bugs/client-libraries/drain-fails-calls-behind-nginx.md), is never limited. If nginx shares its kind with a waiting crowd, it can be hung up on until one of its calls gets through. It has then sent nothing.
The new code runs only in a drained replica, so no other fleet or fault pays for it.

## At 250,000 machines

The machine was shared, and other work filled every idle core at a lower priority. Each column is one run, with a short steady stretch, and none had a wrong answer or lost a lease. **None is a verdict.**

| | Restart | Dark zone: the order of retries alone | Dark zone: all, with each worker pinned to a core |
|---|---|---|---|
| Longest read | 301 ms | 3.69 s | 506 ms, and 329 when clients noticed |
| The same, at a bystander | 153 ms | 479 ms | 388 ms |
| The load's lateness in sending requests | 179 ms at most | 1.9 s when clients noticed | 274 ms then |
| Read p99 from 15 s after that | | 1.02 s | 25 ms |
| Gates that failed | The spread of watches, which was given 12 s of its 3 minutes | Nine | The longest read, and 1.18% of steady reads late |

The restart drained each replica over 8 s in place of 10, and none of 10.8 million requests failed. The last run also had the prefetching that is dropped below.
In the middle run two or three workers shared cores for seconds, while other programs had the rest. That is why the last one pinned them, by hand. [On a quiet machine that gained nothing](../development/late-generator.md#its-cost).

### On a machine of its own, whose host was short

Two runs of c2b2db5e had the usual flags, and no pinning. Neither gave a verdict.

- **The dark zone collapsed, and the run is void.** The host kept 8.4 cores waiting, and 8.7% of the steady reads were late already. From the burst on the load fell ever further behind, to 28.6 s, and its timers to 45 s, so it neglected 81 leases. A bystander waited 535 ms at most, and no answer was wrong. It was the machine's first run, and was not profiled.
- **The restart ran out of the time that it had,** 47 s into the wait for its watches to spread, and left no report.

## What the servers are spared

They get the same connections, handshakes and requests, and a retry's wait still counts from when it was due. Reads now reach them far sooner, and so more densely: 85,000 in the worst quarter of a second.
The rest is still late, and a run now says by how much.

| Late by, at most | Before | Now |
|---|---|---|
| A dark zone's resumed watches, repeated keep-alives and dials elsewhere | 3 to 4 s, as the retries on the same timers were | 2.4 s. All 25,700 clients had connected about 7 s after the last noticed, against a plan of 3 |
| The crowd at its return, of 55,000 | Not recorded | 18 s |
| A restart's dials | Not recorded | 4.5 s; 2.6 s at p99 |

The swap's crowd takes the same path as before, in the time that requests leave over, and has the same work to do. In one run on the shared machine it was dialled 3.0 s late, against 3.7 to 4.3 in earlier runs on another, and its timers were 3 ms late at p99.
That run was not held: 1.24% of its reads were late, most as the replica caught up, after the crowd and with the load on time.

## Failed, or not built

| Try | Result |
|---|---|
| Prefetching the load's ciphers, streams and header tables, as the server does | 0.61, 0.57 and 0.63 of a core against 0.63, 0.62 and 0.61, alternately. The wait only moved into the prefetch. Dropped |
| A dark zone's dials elsewhere in spare time only | They were up to 15 s late, in the middle run, which spares the servers. Dropped |
| An eighth of the fleet on three busy cores, with seven replicas | The fleet never finished connecting. Dials that had timed out filled the replicas' limit on connections. Not traced |
| A restart of 11,250 clients at light rates, old server and new | 1.7 cores with both, of which 1.4 are idle replicas' own. Peak memory was 292 and 212 MB |
| Using an unanswered hello again | Not built. It would save the load about 0.2 ms a redial, which thins the crowds less but passes no gate |
| Having the servers' cores receive their own packets (RPS) | Not built. That is 24% of the load's time, but the servers do the same for the load, and every fleet's figures would change |

## What stands in the way

- **The dark zone has little room at 250,000.** The burst takes all eight of the load's cores for a second, half of that in the kernel. It is denser if the zone goes dark just after a broadcast, since all clients then notice together.
- **Giving way has no bound, and may have deepened that collapse.** Requests that are 4 s late hold timers to short turns for a whole TTL. And a connection whose input has lain unread for 10 s is pinged every 2 s, ahead of everything. A bound of 4 s would change no run that can be held. It is not built.
- **The longest read is now the servers'.** It came 13 s after the return, with two swaps and the crowd under way. The load was 25 ms late, and a bystander waited 388 ms. It was not traced, and the machine was busy.
- **The crowds cannot be played on time.** 55,000 reconnections in 3 s would take about 15 cores at each end, on top of the 18 of the traffic.
