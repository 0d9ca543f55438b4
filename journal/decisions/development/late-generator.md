# A load generator that recovers from being late

**Status:** current.

## The problem

With 300,000 direct machines, on a host that was short of cores, the generator fell 145 s behind and stayed there. It counted 55,348 leases as lost, while the replicas kept 18 cores busy.
After a power cut at 250,000 it was 8 s late.

## The cause

Both were the generator's. It had three faults that fed on lateness:

- A keep-alive was repeated every 500 ms until its answer had been *read*. A worker with 33,000 leases that was behind could send 66,000 a second in place of 3,300, which is more than a core's worth at 13 to 20 µs each.
- A turn ran every timer that was due, then sent 128 requests, and read for 2 ms. So the repeats kept the loop from the answers that would have ended them, and from the next keep-alives of all other leases. Those ran out, rightly.
- With no connection up, each read tried 64 agents every 25 ms, on a timer of its own.

The repeats also explain the busy replicas. That run itself was not repeated, so this comes from the code and from the smaller runs below. In none of those did a replica lose a lease, or stay busy afterwards.

## What was changed

- Timers have a bounded turn, and a turn reads at least as many sockets as it began calls.
- A timer reads its connection before it repeats a keep-alive or ends a call. An unanswered keep-alive is still repeated as clientv3 does.
- Keep-alives do not queue behind late traffic. Reads without a connection wait in one line.
- Late retries and late reconnections count as the generator's lag.
- A lease that the generator left for a whole TTL is not counted as lost, but fails a gate of its own. So a real loss cannot pass behind it.

One worker played an eighth of 500,000 machines against one replica, which was frozen for 9 s. The changes were measured together, one run each.

| | 9370245 | After |
|---|---|---|
| Quiet cores: the greatest lag, and how long it was over 100 ms | 5.7 s, for 24 s | 2.4 s, for 6 s |
| Cores shared with other work, unequally | 22 s and still growing at the end | 4.6 s and falling |

Three busy loops on the worker's core for 5 to 8 s did not bring the collapse on. Keep-alives that are sent late are not outstanding, so it takes a slow server as well.

A power cut of three replicas on three cores, under one worker with an eighth of 250,000 machines. These are p99s, in three or four runs each:

| | The generator's lag | Its lap | Watches resumed | A read, with its retries |
|---|---|---|---|---|
| 9370245 | 0.45-1.3 s | 3-524 ms | 1.3-2.3 s | 1.1-1.6 s |
| After | 0.37-1.3 s | 3-46 ms | 1.2-1.5 s | 1.6-2.5 s |
| With eight turns in a row for late timers. Not kept | 0.34-0.85 s | 25-41 ms | 1.3-1.7 s | 1.4-1.8 s |

So there is no clear gain, and reads that were caught in the outage end later, since their retries now share turns with new traffic.
Bringing back 11,250 clients is over a second of the worker's core in any order. A power cut's 500 ms cannot be judged without more cores for the load.

## Its cost

In the profile at 250,000 machines, 54% is system calls: 37% sending, which on loopback includes the server's side of TCP, and 10% receiving. Dialling and closing are 3%, and no collection ran. The rest is mostly cache misses.

| Try | Before | After |
|---|---|---|
| Connections in a slice by descriptor, their first streams beside them, header blocks decoded once, and `sendto` for `write`. Together, four pairs, an eighth of 500,000 machines | 0.71-0.86 of a core; late p99 2.3-6.1 ms | 0.66-0.76; 2.1-3.8 ms |
| Each of four workers pinned to one core. Not kept | Late p99 0.7-1.0 ms | 0.6-1.5 ms |
| Two threads for a worker with one core. Its collection before the traffic had got one turn in each 10 ms | Connected in 37-39 s | 5.40-6.67 s, measured with three |

So a core offers its eighth of 500,000 direct machines in the steady state. A third of its clients reconnecting adds at least 0.15 of a core by that profile, and was not measured at that size.

## The server's side of a crowd

In the leader's profile of that swap, accepting is 0.9%, greeting 1.3% and closing 1.6%: about 110 µs for each client that reconnects. Over half of that is system calls, chiefly `close`, `accept4` and `epoll_ctl`.
Options inherited from the listener and one `epoll_ctl` fewer would save six cheap calls, and no goroutine at most the 1.3%. Neither was built.

## A closing check that raced the crowd

A short run ended while clients were still due to reconnect. One did so between the wait for the last events and their count, and so was owed all 23 of its keys.
The checks now wait for the crowd, and count in the turn in which nothing is late.
