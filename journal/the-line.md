# The line of sockets, and refusing by a forecast

## The problem

On full processors, reads of one key took 0.7 to 5 s against a promise of 500 ms ([one-admission-table](one-admission-table.md)). Profiles and the
histogram of laps showed four causes.

- **Nothing knew a request's age.** Refusals began after two slow laps, which under a flood took 1 to 2 s each. Even then the first 300 ms of every lap were answered.
- **A refusal cost over half of an answer,** since it made a stream, counted it and ended it.
- **A read's own timers started when it was read,** so they came on top of its wait in the socket.
- **Only a one-key reply had its window updates read early.** A scan went round all sockets for each window, and then rested for 200 ms in every 10.

The last is why the benchmark's gate on scans failed in `swap`, with 8.4 s against 0.3 s. That gate is about time and refusals. No scan in any run here was wrong or cut short.
The slow scan of the [fifth promise check](promise-check.md) was probably the same, but its machines were gone.

## What was built

The poller drains an edge-triggered epoll set into a queue of its own, so it knows the line's length and each socket's age. It also measures how quickly the line
moves while it refuses. It refuses just when some socket would otherwise be reached after the limit.

| Option | Verdict |
|---|---|
| Refuse a socket that is over an age | Not built. In a burst all arrive together, so the last waits the limit plus a whole lap of refusals |
| Markers in the kernel's list, as in the prototype | Not built. They give an age, but not how many wait behind |
| One-shot events | Not built. They would save the 8% of a flooded core that goes on sockets that are reported again, and cost every quiet request a system call |
| A queue in the process | Chosen (`f84a9dc`). It also replaced the second epoll set and the barrier between a pass's shares |

Each step, on one core of a shared VM with a load average of 17 to 55 on 32 cores. One run each.

| Step | `crowd`: longest read; answers a second | `flood` | `swap`: longest read; longest scan |
|---|---|---|---|
| `1a11b0e` | 760 ms; 36,000 | 2.13 s; 22,000 | 843 ms; 8.4 s |
| The line, a limit of 300 ms, one pass in 16 answering | 599 ms; 7,200 | 1.43 s; 12,000 | |
| One pass in 64, and writes refused too (`f84a9dc`) | 590 ms; 2,200 | 1.12 s; 8,400 | |
| Refusing with no stream, and 370 ms (`c974841`) | 462 ms; 20,000 | 483 ms; 11,000 | 559 ms; 2.0 s |
| Timers from arrival, and [lowered threads](lowered-threads.md) (`d791745`) | 450 ms; 37,000 | 491 ms; 53,000 | 628 ms; 0.6 s |

I had expected the forecast alone to be enough. It was the cost that mattered: a visit takes about 18 µs in the kernel, so 8,000 take 144 ms, and 45,000 refusals at 4.6 µs
took the rest of a 300 ms lap. At 2.7 µs and 370 ms there is time left for answers.

A log of each late read's age and time in hand then found these.

| Finding | Change |
|---|---|
| Reads stood for 540 ms behind 8,000 connections that were closing | Those have a lane of their own (`0c4c057`) |
| Accepting and opening streams took half a core while reads were at their limit | Long work rests in proportion to the wait, from 100 ms (`c8865f4`) |
| Behind 100 flooding connections a read had no time left for a helper, and took 513 ms | A short line's limit is 250 ms (`5145029`) |
| With three replicas on one or two cores, timers fired up to 100 ms late | They end 380 ms after arrival, not 450 (`4c508a0`) |
| In an even flood, sparing one call of each visit doubled its writes, and the line grew to 1.1 s | None is spared unless an average visit brings 32 (`4c508a0`) |
| At the start of a flood one pass took up to 64 full sockets, which is my inference from a bystander's reads of 550-670 ms in two runs of the flood test | A pass ends at 512 calls and puts the rest back. Four runs of four then passed. The runs below are from before this |

## Measured

`.ci/overload`, on VMs of eight cores that ran nothing else. Their cores were slower than those above, and differed from one another. `1a11b0e` alternated with `9faeb56` on one VM for each case.
`4c508a0` ran on the same VMs minutes later, on two for the first cases. Longest reads, in ms.

| Case | `1a11b0e` | `9faeb56` | `4c508a0` | Within 500 ms at `4c508a0` |
|---|---|---|---|---|
| `crowd` | 751-944 | 483-541 | 485-766 | **1 of 9** |
| `flood` | 3,060-5,020 | 543-604 | 485-751 | **3 of 11** |
| `quota` | 949-2,390 | 535-671 | 510-714 | **0 of 5** |
| `writes` | 731-873 | 391-534 | 411-624 | **4 of 6** |
| `neighbour` | 514-727 | 367-419 | 407-511 | **5 of 6** |
| `swap` | 513, 826 | 440-737 | 327-437 | 6 of 6 |
| `follower` | 508-632 | 363-587 | 279-472 | 5 of 5 |
| `restart` | 287-347 | 271-400 | 170-421 | 4 of 4 |
| `reconnect` | 190-275 | 332-376 | Not run | |
| `scene` | 456 | 263-507 | 183-504 | **12 of 13** |

Back on the shared VM, `bc0528e` had 463 ms and 28,000 answers a second in `crowd`, and 471 ms and 37,000 in `flood`, in one run each.

## What is still missed

- **8,000 busy connections are all that one such core can visit.** In the runs that missed, 98% of passes refused and the poller had 80% of the core. A collection, which marks
  every connection for about 120 ms, then has nowhere to come from. The next gains are a cheaper collection of idle connections, and fewer repeated reports from epoll.
- **There the promise costs most of the answers.** `crowd` fell from 25,000-28,000 a second to 2,500-18,000, and `quota` from about 20,000 to 6,000-13,000. `flood` had 2,200-35,000, against 19,000-32,000.
- **`reconnect` fails its gate on greetings,** with 1.3-4.4 s against 1.8-2.3 s before. Accepting and greeting 8,000 take about 400 ms of the core, closing the old ones 170 ms, and their streams more.
  Postponing the closes gave 1.35 s on the shared VM. Accepting with no pause and greeting at once gave 1.07-1.43 s, and reads of 384 to 683 ms, so it was not committed. `restart` fails that gate in five runs of seven, at 0.54-0.75 s.
- **`swap` fails its gate on scans** in five runs of six, with 1.4-4.8 s against 0.1-0.25 s. On saturated cores a scan gets a tenth or so, by design.
- **The goals of the `crowd` scene.** At a fifth of its size, the longest read was under 250 ms in one run of 13, and the swap took the victim's memory from about 215 MB to 274-290. `1a11b0e` went from 283 to 298. That was not profiled.
  At full size with 4 GB, the build of about `54916d7` had 439 ms before the swap and 892 ms in it, in one run on a quiet machine. A run on the shared VM only measured that VM's load.
  [Later runs](crowd-on-many-cores.md) looked into it. The load generator's own laps reached 230-620 ms there. Its "watchers current" is mostly the crowd's latency: a write that waits 200 ms in its socket makes a late event, until the run ends.
- One connection is read 64 KiB at a time, and the rest has no known age. So a connection with thousands of calls in flight can wait several laps.
- A voter whose host takes half of its time was not played on separate machines. `neighbour` stands in for it.
- Twice in about 1,700 starts, loading data into a lone replica on one core hung until it was stopped. Both were the build of `bcd3159`. No stacks were saved, so the cause is unknown. About 1,300 starts of builds with lowered threads had none.
