# On Kubernetes, lost voters raised no alert

**Status:** fixed.

**Found by** a model-run test that played the survivors' metrics to the alerts. Two of five voters were gone for half an hour.

**Cause.** A pod that is pending has no address, so its `up` ends and never becomes 0. The archive's alerts likewise ended with their pod.

**Fix.** Each member exports `swapline_silent_voters`, for the alert `VoterSilent`. `JobGone` fires when a job that had a replica or a shipper within a day has none. A plain `absent()` would fire for every store with no archive.

**Left.** An archive's replica that shares its job with other replicas is missed only by `up`.

**Test:** `packaging/alerts_test.yaml`, "pods that are no targets any more are missed".
