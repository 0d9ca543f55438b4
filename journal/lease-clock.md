# A lease clock that always gains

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
