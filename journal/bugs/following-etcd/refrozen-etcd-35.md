# `--last-state-of` confirmed an etcd 3.5 that was frozen twice

**Status:** fixed.

**Found by** a model-run test of an earlier fix. The file lacked an acknowledged put.

**Cause.** Any raising of `CORRUPT` counted as a freeze. etcd 3.5 ignores one while another stands, even if a cleared space alarm has thawed it.

**Fix.** Only a raising where the log shows none standing counts.

**Test.** `TestAnEtcd35ThatWasFrozenAgainInVainIsNotConfirmed`.

**Cost.** None.
