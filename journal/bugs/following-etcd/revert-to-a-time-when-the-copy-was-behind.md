# `revert --to TIME` deleted good keys if the copy had been behind then

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** For a time during the first copy, or while the link to etcd was down, the command named an older revision and undid writes from before that time.

**Cause.** A voter noted its revision whenever it kept up with its own leader.

**Fix.** Until the cut, it notes one only if it has etcd's newest revision within 500 ms. Other times are refused, as when no member ran.
The tester's script wants the revert itself, and so still reports a fault. etcd's revisions have no times, so only a refusal is possible.

**Cost.** Each voter makes one more read of etcd's a second.

**Test.** `TestNoRevertGoesToATimeAtWhichTheCopyWasBehind` (lab/migrationtest).
