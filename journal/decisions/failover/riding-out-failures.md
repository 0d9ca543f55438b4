# Riding out failures

**Status:** current.

**Problem.** Known fates, zones, priorities, draining and balance had each been tested alone, at a light load. Nothing played them under a fleet, or held them to the promised times.
[Benchmarking](../../../internal/lab/bench/README.md#failures) and [the simulator](../../../internal/lab/sim/README.md#failures) now do.

## How the failures are played

| Question | Chosen | Why not otherwise |
|---|---|---|
| How a replica goes dark | SIGSTOP, and a reboot on its return | Proxies would carry all peer traffic through the benchmark's process, and leave clients their connections. After SIGCONT a replica would find the old requests in its sockets |
| How a disk hangs | A build with the tag `troubles`, in which every sync waits | The crash-point build reads a plan at each step and keeps a shadow of each file, which would be in the figures |
| When writes are back | The longest wait for any new write to succeed, from any 250 ms on | The first success after the fault says nothing of a hung disk, since the followers' logs commit without it |
| Where a moved stream goes | Any other endpoint | Sending it home would even the watches out whatever the server did |
| Where the simulator's cases come | One after each seed's rounds, drawn last | A new weight would have changed every seed's faults, and so which seeds find the planted bugs |

## What they found in the server

| Fault | Found by | Fix |
|---|---|---|
| A restarted replica refused a write whose token its old file lacked. Go's client does not send that again | `rolling-restart`, 2 seeds of 32 | The write waits up to 4 s for the token's age. Reads are still refused at once. None of 200 seeds then showed it |
| A leader that went silent in its first second was replaced after 1.03 s | `fail-leader`, 1 seed of 200 | It gets three quarters of the election timeout, and not all of it |
| After one heartbeat that was a third of a second late, the next silent leader cost the whole timeout: 1.24 s | `fail-leader`, 1 seed of 16 | The same cap. The cost: a leader that stands still for 0.85 s is always replaced, where it could once last 1 to 2 s |

Fifty seeds with a priority on every voter, under all faults, gave no wrong answer. One missed a time: a survivor's dial to the next leader was in TCP's back-off from a black hole that had ended 0.14 s earlier,
and its writes waited 1.8 s behind that dial. That is two failures, and is not mended. The cases now begin 3 s after the last fault.

## At a reduced size

Each figure is one run, with no wrong answer, no live lease lost and no write unknown at a survivor. "Quiet" is six cores for the replicas and two for the load. The others shared busy cores.

| Fleet | Machines | Failure | Result |
|---|---|---|---|
| `kubernetes`, quiet | 62,500 | Leader killed in a swap | Writes back in 139 ms |
| `kubernetes`, quiet | 50,000 | Leader's disk hangs | 19 ms |
| `kubernetes` | 25,000 | Leader frozen | 323 ms |
| `proxied` | 12,500 | Leader cut off in a swap | 328 ms |
| `direct`, quiet | 50,000 | Dark zone | 368 ms. Read p99 10 ms from 15 s after clients noticed. Both voters caught up in 3.2 s |
| `proxied` | 25,000 | Dark zone | 371 ms, and caught up in 0.7 s |
| `kubernetes`, quiet | 62,500 | Rolling restart | 0 of 145,391 requests failed |
| `proxied`, quiet | 50,000 | Rolling restart | 0 of 962,871, and spread within 20% after 36 s |
| `direct`, quiet | 50,000 | Rolling restart | 0 of 400,510 and of 1,174,723, and spread within 20% after 35 s |
| `direct`, quiet | 50,000 | Power cut | Healthy 0.6 s after the start, and a write after 1.1 s |

## Wrong guesses, and what is left

- **"No watch falls behind the history" cannot hold after a sudden failure.** A quiet watch resumes from its last event, and 563 of 22,500 clients' were older than the compaction. A drain tells each its revision first, so there the gate stays.
- **The generator is the slow part when every client dials at once.** In the first dark zone 9,000 did so twice within a second, on two cores, and sent requests up to 0.9 s late. Those dials are now spread over 3 s,
  and the longest read fell from 1.27 s to 665 ms. In `direct`'s power cut the generator is 1.1 s late. Both still fail the gate of 500 ms on reads.
- **Abandoned leases ended 29 s late** in the dark zone, since the lead returns to a voter that has restarted and counts each TTL again. Such a voter now [borrows the leader's timers](../leases/borrowed-timers.md).
- **Members and read replicas even out their watches apart.** Clients that list both leave a restarted group under its share. The rolling restart adds no read replica, and judges the voters.
- **A keep-alive stream with over 12,000 unanswered** leaves a sick endpoint only at the verdict. With 5,000 and 30,000 leases of 3 s and 5 s on one Go client, none was lost when its endpoint was cut off or passed only small packets.
  Each is one run. Leases of over 5 s, as the fleets have, never take the early way, so nothing was changed.
