# A command sent an order again whose outcome was unknown

**Status:** fixed.

**Found by** a model-run [reading of the automatic retries](../../reviews/automatic-retries.md).

**How it showed.** Against a mock server, `leases hold`, `leases release` and a change of quota sent their order again after a timeout or a broken connection, and reported success.
The harm follows from reading, and was not shown on a cluster. The first try could apply after the command had succeeded: a late release would end the next hold, and leases would expire.
Or it had applied already, and the repeat ended a hold that had begun since, or failed with "leases are not held".

**Cause.** `ask` repeated every `Unavailable`, which is the code of both a refusal and an unknown outcome. These entries carry no condition.

**Fix.** `orderOnce` repeats only a call that was never sent, or that a replica has refused. Otherwise the command fails, and says that the order may have taken effect.
A replica whose check of the root role times out now says that it is catching up, so that call is still repeated. That line has no test.

**Cost.** Such a command fails if its replica dies during the call, where it went on at another.

**Not chosen.** A condition in each entry would make repeats safe, but needs new commands, and would not help below cluster version 5.

**Test.** `TestAnOrderIsSentAgainOnlyIfItHadNoEffect` (cmd/swapline). Six of its 15 cases failed before the fix.
