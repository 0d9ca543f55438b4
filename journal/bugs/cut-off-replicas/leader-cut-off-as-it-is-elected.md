# A voter that was cut off just after an election kept its lease holders for 2 s

**Status:** replaced by [one route and one verdict](../../decisions/failover/one-route-one-verdict.md).

**Found by** `TestShortLeaseOutlivesTheCuttingOffOfOneOfItsEndpoints`, which failed once in a run of all scenarios. It then passed 120 times of 120, so only its log showed the cause.

**How it showed.** The leader was cut off some tens of milliseconds after its election. It ended its keep-alive streams 2.00 s after that election, and a Go client gave up a lease of 3 s.

**Cause.** A voter's last report that it has no leader [excuses its silence](waiting-replica-takes-itself-for-cut-off.md), and a report is believed for 2 s. The cut came before the reports that knew of the election.

**Fix.** Such a report counts only if it came over two heartbeats after the last leader was first seen.

**Measured.** A new leader was cut off as soon as it showed as such, and sent a keep-alive half a second later. Its stream ended 1.97 to 2.02 s after the cut without the fix, and 0.65 to 0.71 s with it, in eight runs each.

**Cost.** None that was seen. By reading, if a leader fails within two heartbeats of its election, a survivor may take itself for cut off until the others report again.

**Test.** `TestAVoterIsNotTakenToAwaitAnElectionThatIsOver` (raftnode) failed without the fix.
