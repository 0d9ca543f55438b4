# A review of stamps, fates and the code for upgrades

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A model that wrote none of it read [keep-alives that write nothing](../decisions/leases/cheap-keep-alives.md), [the fate of a write](../decisions/writes/fate-of-a-write.md), simple writes, and [the heir and borrowed sessions](../bugs/long-commands/old-leaders-long-write-costs-leases.md).
It found no early expiry, no write that applies twice, and no login that skips its password.

| Question | Why not |
|---|---|
| Can a keep-alive be followed by an early expiry? | One before the stamp has restarted the leader's timer by the time it looks again. One after it takes the stamp away, also between a job's steps. A rebuilt timer has a full TTL |
| Can a lease with no stamp reach a cluster that cannot stamp it? | A founding never lowers the file's version |
| Can the memo make replicas differ? | Every write of a batch forgets its key, nothing unpublished enters it, and a swap starts a new one |
| Can a write be sent again though it was applied? | A call counts as not sent only if its last frame is unsent. Otherwise the ledger must have seen the scope end |
| Does a simple write skip a check? | Its shapes leave out all that expands, is wide or is invalid. The token's wait and clients that resend take the usual way |

## What was found

- **The simulator never raced a keep-alive against a stamp on purpose.** Its racing leases were renewed only once, at their end, so they still had their grant's stamp. Now every other one is renewed at its start too.
  Stamping has no disk step of its own, so it needs no crash point, and these races run under every fault.
- **Abandoned leases ended late** after a partition or a pause too, and not only after a restart. See [borrowed timers](../decisions/leases/borrowed-timers.md).

| Planted bug | First seed that found it |
|---|---|
| `expiry-ignores-renewal` | 2 |
| `keep-alive-leaves-stamp` | 7 |
| `stamp-ignores-renewal` | 25 under all faults, and 2 with slow appliers alone |

Seeds 7001 to 7032 passed, with 18,673 renewals and 2,427 ended leases. So did the rolling upgrade under load, the comparison of both builds' hashes, and the scenarios of lost replies.
Two runs of torture with the race detector passed too: 87 faults, 49 installs and 409 ended leases, with no race.
