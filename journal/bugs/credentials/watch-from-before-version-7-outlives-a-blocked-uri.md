# A watch from before cluster version 7 outlived the block of its URI

**Status:** fixed.

**Found by** a model-run try at breaking [the block under a common name](blocked-machine-writes-under-its-common-name.md), in a rolling upgrade.

**Cause.** A stream keeps the credential of its first watcher, which below version 7 cannot have the URI.

**Fix.** Such a stream is moved within half a second of the version's rise, and so resumes with both names.

**Not a bug.** A certificate with two URIs has no URI for a name at any replica, so only its common name can be blocked.

**Test:** `TestAWatchFromBeforeVersion7ResumesSoThatABlockOfItsURIEndsIt`.
