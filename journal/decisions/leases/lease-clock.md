# A lease clock that always gains

**Status:** current.

## The problems

| Seen | Cause |
|---|---|
| With links down for 1 s in every 4, an abandoned lease of 2 s still held its lock after 255 s | Each outage made renewals late, so the clock ran at a tenth for the next 3 s. The next outage gave back 700 ms of lease time, which stood for 7 s of service |
| One sick follower doubled every abandoned lease's life | Any member's late renewals halved the clock |
| A lease ended up to 5 s late after a long write | The reprieve |
| 200,000 leases that fell due together took 9 to 15 s to end | 256 to an entry, one entry at a time, 5 ms apart |

## Outages

| Option | Verdict |
|---|---|
| Divide the time given back by the slowdown | The lease ended, but after 36 s of service |
| Give back what was gained in the last 700 ms of real time | Right for that case. By reckoning it never gains if the links stay up for under 700 ms at a time |
| Give back nine tenths of that | Always gains, but a single outage then costs a live lease time |
| **Give it all back, but never go below the span's start plus a tenth of its length** | Chosen. A single outage is as before, and any pattern gains a tenth |

A renewal that waited for a leader no longer counts as late, since the clock stood still meanwhile. The 3 s at a tenth had also given holders time to come back.
That is now stated: for 2 s after an outage, a lease must be 2 s overdue to end. The flapping case ends its lease after 4 s of service, and 11 s in all.

## One late member

A slowdown costs in proportion to the TTL, though a sick member holds a keep-alive for at most 2 s before it sends the client away. So it now adds the same fixed 2 s.
A late leader still halves the clock, since every renewal passes it, and a late majority still makes it a tenth.

Having the member name the leases that it holds was not built: a member that can tell the leader that can renew them.

## Mass expiry

Four batches of 1,024 are in flight, with no pause. Handing over all that are due at once would let more in between two jobs, but expiries go ahead of clients' writes, which would then wait for the whole of it. That was not built.

`swapline bench wide lease-expiry --size 5 --replicas 3`, with the replicas and the load on four cores that other tests were using too. Alternate runs, and how late the last lease was:

| Before | After |
|---|---|
| 14.9, 8.9, 11.0 s | 2.3, 3.7, 3.0 s |

The applier alone needs 2.2 to 2.8 s for them on that machine.

### A cheaper expiry

A profile of those three replicas showed 12 µs of applying for each lease, and no one hot spot: four writes to the overlay, two lookups and a scan. The leader scanned each lease's keys twice more, to weigh the command.
Each row adds to the one above, and is one profiled run of the same workload.

| Change | One applier's processor time | The last lease was late by |
|---|---|---|
| None | 2.44 s | 2.9 s |
| The overlay's table keeps the hashes, and a scan keeps its place in the overlay | 2.24 s | 2.8 s |
| More than one batch of due leases is sorted by ID, and one scan serves a whole run of them (`state/leaserun.go`) | 1.35 s | 1.6 s |

The table had been a quarter of the profile, and was expected to give most of that back. It did not, probably since each new key still misses the processor's cache once.
The sorting and the single scan were not timed apart. The scan gives up where under one lease in eight is due, so scattered leases still need a lookup each.

Alternate runs with no profiler, on four cores of a busy machine: 2.1, 2.0 and 1.6 s, against 2.4 and 2.6 s before. Half a second of each is the slack that every lease has.

An entry gives the same records, events and hash as before (`TestLeasesEndInOneRunAsTheyDoOneByOne`). But of over 1,024 leases that are overdue at once, the oldest no longer ends first.
The most that is left is the overlay's inserts, and the timers' map.
