# Holding leases

## The problem

With the client ports blocked for 13 s, every registration vanished. The lease clock already stops when the cluster is in trouble, but here the cluster is well: only its clients are kept out.

## Timing a hold

| Option | Verdict |
|---|---|
| A time of day in the entry | A new leader whose clock is ahead would end the hold early |
| A duration, timed from each replica's apply | Never early, but every restart would begin it again, and a hold is when people restart things |
| **That, and the leader logs what is left every 10 s** | Chosen. A restart costs at most that much, plus the time that it takes |

The leader's entries name the hold that they are about, so a deposed leader cannot end a later one. Stopping the clock is not enough: an expiry may already be on its way, and a new leader may not have applied
the hold yet. So an expiry is marked as writes are for [quotas](quotas.md), and `Apply` drops a marked one during a hold.

## What a machine is

| Option | Verdict |
|---|---|
| A lease | One scheduler with 10,000 leases would start a hold by dying |
| A user, or an address | Fleets share users, and sit behind NAT |
| Each replica counts its own streams, and reports | A new protocol, and a client that moves counts as silent where it was |
| **A connection, named in each keep-alive** | Chosen. Four bytes more in the log. Every voter can count, and a client that moves takes its leases along |

The number is stored with the lease too. Otherwise a cluster that restarts into the outage, as with a bad certificate, would know of no machine.

## When they are silent

Waiting until most leases are due is too late: they fall due over a whole period of renewal, so half would be gone. The leader counts when the first one is due. By then a machine that
renews at a third of its TTL has been silent for two thirds of it. Half a TTL is therefore the threshold, and nobody healthy reaches it.

That alone fails for a fleet that renews late. At 0.9 of the TTL, four in nine of the healthy look silent, and a third that has really died makes a majority with them. So a machine also has an eighth more than its own last period.
The price is that such a fleet loses some leases before the brake acts: with no slack in its period there is nothing to go by.

"Once" needs no state of its own. The file keeps the index at which the last hold ended, and a silent machine counts only if it has renewed since. Counting from the hold's start
would let the brake overrule an operator who releases the leases of a fleet that left during a hold.

## With 40,000 machines

`swapline bench` ran 40,000 machines with leases of 30 s on three replicas, and its workers were stopped for 40 s. One run each, on a shared machine:

| | Leases lost |
|---|---|
| Without the setting | 40,000 |
| `--lease-hold 2m` | 0. The leader counted 39,998 silent machines, as a client's number has only 28 bits |

[Quotas](quotas.md#cost) has the cost of both features.

## Not built

An automatic hold could end by itself once most machines are back. A blip of seconds now stops locks from failing over for the whole duration, unless someone releases it. But
machines come back one replica and one back-off at a time, and those still out have almost no time left, so an early end has its own way to lose them. The shipped duration is 15 minutes, and the alert is critical.
