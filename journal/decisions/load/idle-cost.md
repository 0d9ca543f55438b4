# What an idle replica costs

**Status:** current.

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

## Two more attempts

A trace of a follower under `swapline host`, pinned to one core, counted 10 heartbeats, 3.6 reports, 4 beats and about 3
pings of calls' connections each second. Each pair below ran side by side for 12 s on the busy machine. One follower also
fed a read replica, which adds about 0.15%; it is left out.

| | The other followers | The leader | The read replica |
|---|---|---|---|
| Before, two runs | 0.49-0.62% | 0.70, 0.79% | 0.37, 0.38% |
| Without watchers, the check on them runs once a second and not four times (`35ab21b`) | 0.43-0.53% | 0.69, 0.70% | 0.30, 0.30% |
| Before, one run | 0.52-0.59% | 0.80% | 0.30% |
| `--heartbeat-interval 200` | 0.29-0.34% | 0.44% | 0.33% |

So what is left is heartbeats, and an operator who wants every voter under 0.5% can have that with one flag. The default
stays: a follower's lease clock runs on for three missed heartbeats, and a busy cluster needs that time to be short.
I told leader from follower by which used the most, and did not ask them.
