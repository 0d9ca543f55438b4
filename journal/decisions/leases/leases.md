# Leases: renewals in the log, timers on a clock that can stop

**Status:** replaced in part by [the lease clock](lease-clock.md) and [keep-alives that write nothing](cheap-keep-alives.md).

## The problem

etcd renews leases in the leader's memory. A paused or stalled leader then expires live leases, each new leader restarts every TTL,
and revocation is capped at 1,000 a second. Tidewater has 40,000 leases and 4,000 keep-alives a second.

## What was built

- **Renewals go through the log,** batched every 10 ms, so a busy replica adds at most 100 entries a second. Each voter times a
  lease from its own apply. An expiry names the renewal that it saw, and is dropped if there has been another.
- **The clock** advances only when it is read, by at most 400 ms a reading, and only while the replica is in touch with a leader. It
  is read every 200 ms while any lease exists. One rule thus covers an outage, a paused process and an expiry that is stuck waiting
  for the log. Every error makes a lease later, never earlier. It also [runs slow](../failover/full-network.md) while renewals are late.
- **A rebuild,** after a start or a swap, scans a view off the applier while renewals go on. Taking the scan's older stamp for a lease
  renewed meanwhile would leave a timer whose expiry is dropped for ever. So the rebuild skips every lease that the applier has reported
  since it began.
- **Expiry** is 256 leases to an entry, one entry at a time, 5 ms apart.
- **A failed batch is retried for 1 s,** which outlasts an election. Without that, a change of leader would end a stream for every
  keep-alive in flight, and each client waits 500 ms before it reconnects. Once a batch has failed, the next ones are not retried, so
  clients leave a cut-off replica quickly.
- **A keep-alive stream has one renewal in flight,** of everything that has arrived since the last. Waiting for each answer in turn
  would hold a client to about 100 leases a second, and answering as batches finish would reorder replies.

A scan of all timers at each check, with no ordered index, was considered. At 40,000 leases it would do, but its cost grows with
idle leases, and an ordered tree was a library call.

## Figures

Five replicas on a shared machine at a load average near 90. 40,000 leases with one key each end within a second, while 400 live
leases of 2 s are renewed 4,000 times a second. Three runs:

| | Before the expiry | In the 2.5 s that it takes |
|---|---|---|
| Keep-alive, median | 9, 11, 6 ms | 14, 20, 8 ms |
| Keep-alive, p99 | 173, 47, 16 ms | 50, 90, 31 ms |
| Live leases lost | 0 | 0 |

In the second run 9,536 keys were still there when the window closed; in the others, none. With `swapline bench wide lease-expiry`
the last of 40,000 leases was 1.23 s late, and 58.3 s late on etcd 3.7.4 (one run each).

## A limit, since closed

A keep-alive was authorised against the receiving replica's own file, as the log entry holds only IDs. A replica that was behind could
therefore renew for a user whose permission had just been revoked. See [design-review](../../reviews/design-review.md) and
[unsafe-defaults](../operations/unsafe-defaults.md).

## Ten times the fleet

Five replicas and the load on 6 cores of a busy shared machine, one run each:

| | Swapline | etcd 3.7.4 | Swapline, size 10 |
|---|---|---|---|
| `lease-churn` | 2.68 s | 51.5 s | 33.6 s |
| `lease-expiry`, how late the last key goes | 1.40 s | 70.6 s | 15.9 s |

etcd was not run at size 10, since it takes longer over a tenth of the work. Expiry runs at about 25,000 leases a second at both
sizes, which is the pace that spares renewals, so nothing was changed.
