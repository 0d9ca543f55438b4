# The automatic hold missed a fleet that had reconnected

**Status:** fixed. The fix below has been [replaced](third-of-a-fleet-started-a-hold.md).

**Found by** a model-run test of leases. 165 clients each had a lease of 10 s and one of an hour. After a rolling restart, 150 were cut off, no hold began, and their short leases ended.

**Cause.** A machine is the connection on which a lease was last renewed. The long lease still named the old connection, so each machine counted twice, and its old half was not silent for half an hour.

**Fix.** A connection is unknown if it has not been heard since the silence began, and is not yet due. Each of the other connections cancels one unknown one.
The silence begins at the median of the silent machines' last renewals, so that one very short lease cannot move it.

By reading, that alone would have ended a hold early: the old connections counted as back, in place of machines that were still away. They now count only up to the machines that are not accounted for.

| Not chosen | Against it |
|---|---|
| Leave out all unknown connections | If two thirds of a fleet have only long leases, the death of the other third starts a hold |
| Follow a lease from its old connection to its new one | A rolling restart also restarts the voters that saw it move |

**Cost.** The log cannot tell a machine's old connection from another machine that has only a long lease. Where about half of a fleet is of that kind, a hold begins when most of the other half falls silent.
A fleet that has left more than one old connection for each machine can still be missed.

**Tests.** `TestAFleetThatHasReconnectedIsHeld`, `TestMostOfAFleetThatHasReconnectedIsHeldUntilItIsBack` and `TestAThirdOfAFleetExpiresBesideLongLeases`.
