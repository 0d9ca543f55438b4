# The real conditions on separate machines

**Status:** current.

`--endpoints` implied `--plain`, and could play only a swap and a dark zone. So no figure from separate machines could be set beside the others.

| Need | Options | Chosen |
|---|---|---|
| Certificates for replicas and 1,000 users | Have each copy sign its own, which puts the authority's key on every machine and in every run; or make all once | `bench certs` makes them once, as the benchmark's own clusters do, and prints the replicas' flags |
| One copy ages the file and adds the users, while the others wait | A separate command, and a guessed `--start-at` for each run, which wastes a cluster's time or fails the run; or a meeting point | The copies meet through the store. Each arrival has a ticket that is new in each run, so an earlier run's keys mislead nobody, and its flags, so a mismatch is an error |
| Faults | Let the benchmark reach the hosts; or only observe | It observes. Hooks on copy 0, or an operator, make the fault. A restart is known by the process's start time |

The keys' layout depends on the number of users, and that on the number of workers. So the store notes which layout it holds, and a run with another is refused.
A second run compacts the first one's history and replays its own.

**Tried** with five voters on distinct loopback addresses, two copies and 5,000 machines of `direct`, through all four faults by hooks. No answer was wrong, and three were held.
The dark zone failed two gates. One was the benchmark's: its hook struck at the very end of the steady stretch, so an event that was due in that stretch came 12 s late. Hooks now wait as the benchmark's own faults do. The other was a read p99 of 74 ms, on three shared cores.

A fault that is made from outside is timed from when the victim last answered, so a pause in writes can read up to 250 ms too long.
