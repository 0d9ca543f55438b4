# `region` sent an order again whose outcome was unknown

**Status:** fixed.

**Found by** a model-run [reading of the automatic retries](../../reviews/automatic-retries.md).

**How it showed.** Against a mock server, `region register`, `unregister` and `promote` sent their order again after a timeout or a broken connection.
The harm follows from reading, and was not shown on a cluster: if the first try had applied, and somebody had since turned the switch back, the repeat began it again.

**Cause.** They used `ask`, since an order that is in force makes no entry. But an order that was overruled is no longer in force.

**Fix.** They use `orderOnce`, as [the other orders](command-repeats-an-order-in-doubt.md) do. A dry run and the status are still repeated.
A replica that times out while it checks that it is current now says that it is catching up, so an election does not fail the command.

**Cost.** The command fails if its replica dies during the call, where it went on at another. So it does if a replica on f7ed10af times out in that check.

**Tests.** `TestAnOrderIsSentAgainOnlyIfItHadNoEffect` (cmd/swapline): six of its 15 new cases failed before the fix. `TestPlannedSwitchWithNoLeaderIsNotInDoubt` has the replica's answer.
