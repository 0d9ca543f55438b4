# What an idle replica costs

The goal is 0.5% of a core. It is missed: a follower takes about 0.7% and a leader 1.2%.

An idle replica does almost no work. The cost is waking up, about 70 µs for each thread that wakes on this virtual
machine, and one Go timer wakes three: the poller, a thread that looks for work, and the runtime's monitor. An execution
trace counted the goroutines that woke, and `/proc/PID/task/*/schedstat` the time of each thread.

Five voters with no clients, 6 to 10 s each, on a busy shared machine. The same binary varied by about a quarter from
one run to the next.

| Step | Follower | Leader | A follower's context switches a second |
|---|---|---|---|
| Before | 1.14-1.20% | 1.61% | 212-233 |
| A heartbeat stands in for the follower's tick (`b407250`) | 0.85-1.00% | 1.43% | 202-231 |
| Peer sockets no longer wake the monitor (`267d58a`), which had been 0.42% | 0.65-0.66% | 1.13% | 96-103 |
| A new timer, which fits `GOMAXPROCS` to the load | 0.76-1.11% | 1.46-1.68% | 119-167 |
| Five periodic timers share one beat, and the tick is mended (`963acbc`) | 0.67-0.74% | 1.18-1.29% | 85-102 |

`GOMAXPROCS=2` changed nothing. The first version of the tick had a flaw that only the trace showed: if the timer fired
just before the heartbeat, the heartbeat was thought too early to stand in for it, and the two stayed in that phase.

What is left on a follower is ten heartbeats, four beats and four peers' reports a second. A leader sends forty heartbeats
and is woken by the answers. Heartbeats could slow down while nothing happens, but leases' clocks stop after three missed
ones, and the interval is the operator's setting. That was not built.
