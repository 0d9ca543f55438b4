# Leases

Renewals, the lease clock and keeping leases through trouble.

| Entry | About | Status |
|---|---|---|
| [leases](leases.md) | Renewals in the log, and timers on a clock that can stop | replaced in part |
| [clients-in-the-dark](clients-in-the-dark.md) | Why only a client's own pings save its lease when a zone goes silent | current |
| [lease-clock](lease-clock.md) | A clock that always gains, a grace in place of a slowdown, and mass expiries | current |
| [short-lease-budget](short-lease-budget.md) | Asking a relay and moving a holder by the time that its lease has left | current |
| [cheap-keep-alives](cheap-keep-alives.md) | Renewals that write nothing, and why a starved leader lost short leases | current |
| [borrowed-timers](borrowed-timers.md) | Why abandoned leases ended a TTL late when the lead returned to a voter, and how it now learns their ages | current |
| [keep-alives-under-trouble](keep-alives-under-trouble.md) | Credentials in the log, answers ahead of a busy applier, and a clock that gives time back | replaced in part |
| [lease-hold](lease-hold.md) | Holding leases when a fleet falls silent, with keep-alives that write nothing | current |
| [direct-renewals](direct-renewals.md) | On slow disks, leases are renewed without the log | current |
| [waiting-for-redials](waiting-for-redials.md) | After an outage, leases wait for clients to dial again | current |
| [starved-leader-hands-over](starved-leader-hands-over.md) | A starved leader hands over | replaced |
| [expiring-in-a-stream](expiring-in-a-stream.md) | Ending leases as they run out | current |
| [room-for-repeats](room-for-repeats.md) | Why a large fleet's keep-alives stayed late for 20 s after an outage | current |
| [renewals-without-every-member](renewals-without-every-member.md) | Direct renewals need neither every member nor a leader | current |
