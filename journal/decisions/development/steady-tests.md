# Making the untagged tests steady

**Status:** current.

Four full runs of `.ci/run` in a row each failed on one or two tests, which then passed when repeated.
The machine that runs them sometimes takes the processors or the disk away for a second.

## What found the causes

Repeating a test on an idle machine had found nothing: one passed 185 tries. Three things did.

| Way | Found |
|---|---|
| Stop the test's whole process tree with SIGSTOP for 0.3 to 1 s, every 1.5 to 6 s on average | The failed login, with the same message, in the first run. Five more tests later |
| Repeat every test of under 40 ms a hundred times, or a package ten times, under the race detector, with `GOMAXPROCS` of 8 or 16 on full cores | A race in the memory pool |
| Run the failing test in `testing/synctest`, with a hook that makes one stage slow | The file that did not shrink, every time, in 2 s |

## Faults in the product

**A login failed if the leader was silent for 220 ms.** My first suspects were the slots that make hashing give way, and bcrypt under the race detector. Both were wrong.
A login needs a read round, and a round gives up in time for a read's 500 ms. etcd's Go client repeats a read, but not a login, so `clientv3.New` failed.
Simulator seed 77101 had met the same thing in a hand-over. A replica now tries ten rounds for a login and for `AuthStatus`.
It counts them, because a time limit would be used up by a pause of the process itself. One that is cut off or overloaded still refuses at once, so that a holder of a short lease moves on.
The commands that repeat a refused call now repeat its login too.

**A small file did not shrink.** The guess in [toward-250000](../../measurements/toward-250000.md) was right: the file shrank in the middle of a sweep, and the rest was under the 64 MiB that start another shrinking.
An evenly slow sweep does not show it, and left 1.4 to 6.6 MB of 104. One that is slow and then quick left 26.6 MB, with 0.6 in use.
A file now also shrinks once three quarters of it, and 4 MiB, are free. That copies at most a third of what it frees.
This alone still failed 2 runs of 8: if a shrinking's last commit emptied the file, nothing looked again. With that mended, 20 of 20 passed.

**Two charges at once could pass an account's share of memory.** Each added to two counters, and saw the other in only one. Whoever adds last now reads both.

## Faults in tests

| Kind | Tests | Now |
|---|---|---|
| The product's own time limit ran out under the race detector | Four tests of recalled replies took up to 13 s. A reply is kept for 15 s, and rescued from a compaction for 1 s. One failed | Simulated time |
| A margin of 0.5 to 3 s of real time, found by reading | Transfers, checkpoints, tokens and a moved watch | Simulated time |
| One moment was judged | `top`, the status page and `status --check` rightly report something else after a pause | They wait for the report |
| A read in a transaction was refused, as it may be, and etcd's client did not repeat it | Counting with STM | The tests' client repeats it |
| The load generator sends a backlog at the rate that holds by then | An overload of 1 s lost most of its extra requests to a pause at its end | It lasts 5 s |
| A port was found free, closed and used later | Packages server and replica | It is reserved |
| Costly password hashes, of seconds each under the race detector | Most of package api | Only two tests still have them |

`.ci/run` ran 16 packages at once on 16 cores, each with 16 parallel tests. The packages that start servers now have half of the machine, with about a core for each cluster.

## The simulator

Seeds 30, 65 and 7048 had each had writes back late once, "on a busy machine". Real time does not enter a run, but a seed does not fix it either: the order of goroutines, `select` and the product's own random pauses differ every time.
So the time until writes are back has a tail, and these seeds have it near their limit. The busy machine was chance.

| Seed | Timed runs | Slowest write | Limit |
|---|---|---|---|
| 30 | 20 | 1.36 s, and usually 0.9 | 1.70 s |
| 65 | 20 | 1.82 s, and the next 1.13 | 1.70 s |
| 7048 | 20 | 0.94 s | 1.30 s |
| 30932, which `go test` runs | 47 | 0.53 s | 1.02 s |
| 30933, likewise | 47 | 0.33 s | 3.31 s |
| 1 to 6, likewise | 2 each | At most 27% of the limit | |

Seed 65 has a latency of 15 ms and syncs of 20 ms. In its late run, one voter was swapping, and the four gave the leader up after 0.34 to 0.59 s.
The election took 0.68 s more, probably for a second round, and the first write another 0.54 s. That is not mended.

The fixed seeds of `go test` passed 14 passes. `TestRegionSeeds` failed one run of three on the length of a pause, which was mended apart from this.
So a new fixed seed with a time limit needs some dozens of runs before it goes into `go test`.

## Left

A read-only transaction of one key is refused within 500 ms like any read, and etcd's Go client does not repeat it. So its STM returns an error when the leader pauses for 220 ms.
That refusal keeps the promise for reads, so it is no known issue. [The page on clients](../../../docs/operate/clients.md) says to retry.
Nor does seed 65 break a promise: slow-5 says when a leader is given up, and the time until writes are back is a target of the benchmark.
