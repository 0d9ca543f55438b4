# An automatic hold ended with much of the fleet still out

**Status:** fixed.

**Found by** a model-run test of [an earlier fix](hold-waited-for-long-leases.md). Of 200 silent machines, the 120 with leases of 5 s came back. The hold ended early, and the other 80 lost leases of 180 s, five minutes into a hold of 30.

**Cause.** A machine that is not yet due counts as back, and nothing took that back when it failed to renew.

**Fix.** The timers remember who was not back when a hold ended. If a lease falls due before the hold's original end, and more than a tenth of its machines are still away and silent, the leader holds the leases for the rest of that time.

**A wrong first try** counted every lease that was not back. It passed the case, but the log showed the second hold ending early again. By reading, it would also have held on for a fleet that returns with new leases. So new machines now make up for old ones.

**Not chosen:** waiting until every machine is due. That is the earlier bug.

**After a restart** or a swap, a leader had forgotten all that. It now takes a lease that it has not heard renewed for one that may be away.
From cluster version 5 the hold in the file has the time that was cut off, which the leader counts down with an entry every 10 s. Below that version a restart still forgets it.

**Test.** `TestAHoldGoesOnIfMachinesThatWereNotDueStayAway`, `TestAHoldGoesOnAfterARestartIfMachinesThatWereNotDueStayAway`. `TestAHoldEndsEarlyForAFleetThatReturnsWithNewLeases` guards the other side.
