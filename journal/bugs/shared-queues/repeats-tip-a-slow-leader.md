# Repeated keep-alives tipped a slow leader over

**Status:** fixed. A leader that is too slow for the keep-alives themselves is still a [known issue](../../../docs/known-issues.md#a-starved-leader-costs-short-leases).

**Found by** `TestManyShortLeasesOutlastAJobOnAStarvedLeader`, in a full run of CI.

**How it showed.** With the machine's other cores busy, the client gave up thousands of its 40,000 leases of 3 s.

**Cause.** Three things added work just when the leader had none to spare.
Go's client repeats each keep-alive every 500 ms until it is answered, and the leader applied every repeat. A follower sent batches through a relay too, though they only queued behind its own earlier ones. A job's steps kept their share of the applier.

**Fix.** The leader has 8,192 keep-alives in its log, and 100 more for each millisecond that disks and distance make a commit take. The others wait in a line, where equal ones share a renewal (`write/renewals.go`).
A job waits up to 500 ms between two rounds while that line stands. A relay is asked later, by the work that is ahead of the batch.

**Not chosen.**

- A line at each follower. It would spare the leader the decoding of repeats. But the leader would no longer see that renewals are late, and so would not slow the leases' clock. A lost batch would also hold up the line.
- Answering a repeat from a renewal that is in the log. The timers' slack could cover lease-1. But a follower may by then have shown a later revocation, which breaks lease-2.

**A wrong guess.** I expected the line alone to do. With three copies of the test on four cores of an overloaded machine, five runs of six still lost leases. Counters then showed up to 24,000 keep-alives a second going through the relay.

**Cost.** While the line never clears, a job takes two rounds a second. Behind a burst of 16,000 keep-alives, a link that has just failed is bypassed up to 650 ms later.

**Tests.** `TestRepeatedKeepAlivesDoNotPileUpBeforeASlowApplier`, and the two beside it.
