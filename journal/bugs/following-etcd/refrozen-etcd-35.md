# `--last-state-of` confirmed an etcd 3.5 that was frozen twice

**Status:** fixed. [A refusal](../../decisions/operations/refusals-before-the-cut.md) has ended what is left below.

**Found by** a model-run test of an earlier fix. The file lacked an acknowledged put.

**Cause.** Any raising of `CORRUPT` counted as a freeze. etcd 3.5 ignores one while another stands, even if a cleared space alarm has thawed it.

**Fix.** Only a raising where the log shows none standing counts. If the log's start is purged, each alarm in the file of an etcd 3.5 is taken to have stood there: the first fix missed that.

**What is left.** If the thaw is purged too, the log shows one plain freeze, and etcd itself would refuse those writes as it replays them.
To pass over no write would catch that, but would refuse the manual's steps whenever clients keep sending to an etcd 3.5 whose log has ever been purged.

**Tests.** `TestAnEtcd35ThatWasFrozenAgainInVainIsNotConfirmed`. `TestAnEtcd35WhoseThawHasLeftItsLogIsNotConfirmed` is expected to fail.

**Cost.** An etcd 3.5 whose purged log still has another change of alarms counts as unfrozen.
