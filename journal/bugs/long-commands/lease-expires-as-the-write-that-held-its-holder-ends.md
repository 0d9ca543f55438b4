# A lease expired as the write that had held its holder up ended

**Status:** replaced by [the lease clock](../../decisions/leases/lease-clock.md).

**Found by** a model's reading of what three open bugs have in common: [a login](first-login-waits-for-a-long-write.md), [a refused token](restart-of-all-in-long-write-loses-leases.md) and
[an ordered stream](huge-revocation-holds-up-ordered-stream.md) can each keep a holder from asking until a long write has ended. Model-run tests on three voters then showed it.

**How it showed.**

| Case, with a lease of 2 s | Before | After |
|---|---|---|
| Go's client logs in at a voter that restarted in a write of 30 to 38 s, and renews 0.3 s after its login returns | Lost, 1 of 1 | Kept, 1 of 1 |
| A client awaits each answer before its next keep-alive. It asks for a lease of 700,000 keys whose expiry takes 4 to 5 s, and for its own 0.6 s after that | Lost, 3 of 3 | Kept, 3 of 3 |

The second case showed in none of three earlier runs. By reading, their last keep-alive got into the log behind the expiry.

**Causes.**

1. Leases age at a tenth in a long write, so one of ten times the TTL uses a lease up. It expired at the first check after the write.
2. The goroutine that notices a stuck applier also proposes expiries, and waits for them. So while an expiry was the long command, or waited behind one, the leader's leases aged at full speed.

**Fix.** The applier is watched during that wait too. And for 5 s after a long entry, leases are judged as if it had taken no time. Expiries only get later, and no command applies differently.

**Not chosen.** Stopping the clock in long writes would let a run of them keep abandoned leases for as long as it lasts. So only one entry is excused at a time.
Stopping it only while somebody is known to wait needs a signal from every replica, and misses the client that waits before it sends.

**Cost.** An abandoned lease that runs out in a long write, or just after it, ends later by a tenth of the write's length, and by 5 s at most. In a run of long writes it can last one write longer.

**What no rule on the server mends.** Once its keep-alives have begun, Go's client gives a lease up after a TTL with no answer. A holder that has restarted logs in before it begins them, so it is saved.
One that was renewing when all voters restarted is not. A login that queues behind several long writes is excused only the longest.

**Tests.** `TestLeaseHasAfterALongWriteWhatItHadBefore` and `TestHugeExpiryAgesOtherLeasesAsAnyLongWrite` (lease) failed without the fix.
`TestLongWriteIsExcusedOnlyForAReprieve` and `TestAbandonedLeaseEndsInARunOfLongWrites` hold its limits. The two cases above take 25 to 60 s each, and are not in CI.

A model-run test of the fix found that it [prolonged leases that came after the write](long-write-prolongs-later-leases.md), and an older bug in [runs of long writes](run-of-long-writes-puts-off-expiries.md).
With both mended, the two cases above passed once each, and a leader that was elected just after a write of 54 s kept a lease of 2 s for 3.0 s more. In 100 s of long writes, with 15 restarts, pauses and moves of the leader,
none of 98 abandoned leases ended early, came back or failed to end, and 295 turns at a lock never overlapped. Nor did any of 155 and 704, in 130 s with 23 faults, of which 6 were swaps. That test put the login's row back among the README's lost data, since a lease can still be lost there.
