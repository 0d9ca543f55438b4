# Large values on a slow link, with little memory

**Status:** current.

**The question.** What breaks first when watchers are owed far more than their link carries, memory is short, and a swap and a failure come on top?

**The scene.** Three voters share one link of 200 Mbit/s to their clients, and each has `GOMEMLIMIT=256MiB`. Clients write four values of 1 MB and a hundred of 500 B each second, for 40 s.
300 of etcd's Go clients watch all of that with previous values, which is a hundred times what the link carries. Fifty more also watch it, renew leases of 10 s, and read one key each second with a limit of 2 s.
One follower is killed, and returns 8 s later by a swap. Then the leader is killed for 6 s. Each watcher checks its events' order and previous revisions.

Each row is one run, with everything on two to six cores of a busy machine.

| The scene, or what differs | Leases lost | Reads that failed | Link's median queue, ms | Most resident memory, MiB |
|---|---|---|---|---|
| At first | 0 | **57** of 2,395 | 32, and 32,000 packets dropped | 279 |
| After [a fix](../bugs/shared-queues/replicas-on-one-link-outbid-each-other.md), as are all below | 0 | 0 | 19 | 281 |
| A link of 10 Mbit/s | **12** of 50 | **175** of 1,875 | 305, which is all that it holds | 270 |
| The same, after [a second fix](../bugs/shared-queues/least-window-overfills-a-slow-link.md) | 0 | **24** of 2,387 | 196 | 160 |
| One value of 10 MB a second, before that fix | 0 | 0 | 29 | 285 |
| 15,000 watchers on 1,500 connections and 1 Gbit/s; 60 values of 60 KB a second | 0 | 0 | 9 | 266 |
| Those values, and all 300 watch from the start of 670 MB of rewrites | 0 | 0 | 20 | 195 |
| `GOMEMLIMIT=128MiB` | 0 | 0 | 12 | 157 |

No watcher saw an event out of order or a gap, and none was cancelled. Memory stayed within 30 MiB of the heap's limit, and what was held for clients within its budget. Up to seven small writes of 4,000 failed in a run.

**Where the limits are now.**

- **At 10 Mbit/s** reads take up to 2 s around a failure. Without one, the slowest took 0.8 s.
- **Values of 10 MB under that memory limit:** 25 of 40 were refused. Four came at once on one connection, beside up to 63 MiB of events in a budget of 96, so that is probably the rule for a connection's share. It was not traced.

**One large event.** A queue of 100 ms had once been seen on release 6, with 1 MB for thousands of watchers on 1 Gbit/s. With 3,000 watchers on two cores, c44954ff peaked at 32 and 66 ms, and after the two fixes at 13 and 14.
With 8,000 on ten cores it now peaks at 11. The likely cause was the window's doubling whenever busy clients were silent for a moment.

**Not tried:** TLS, real cgroups, a fleet's rate of small requests beside this, and distant clients through a failure.
