# Many watches outside a partial replica's prefixes silenced them all

**Status:** fixed.

**Found by** a model-run test of watches and partial replicas, on real processes.

**How it shows.** With 90,000 watches of 100-byte keys, no outside watch got an event or an error, and `/readyz` passed.

**Cause.** One request carries all the watched keys. Past 16 MiB it was never sent, and was tried for ever.

**Fix.** Past 1 MiB, the keys are cut to ever shorter prefixes until they fit. That alone is not safe, since a wider set can make a revision too large: see [parties](outside-watch-ended-by-others-previous-values.md). If requests fail for 10 s, for any reason, the replica logs why and moves the streams that can resume.

**Cost.** With so many keys the upstream sends some events that nobody watches.

**Test.** `TestOutsideWatchesGoOnWithMoreKeysThanACallTakes`, `TestWidenedKeysFitARequestAndLoseNone`, `TestOutsideStreamsMoveIfTheirRequestsKeepFailing`.
