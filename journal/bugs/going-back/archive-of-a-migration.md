# `--until REVISION` gave an earlier revision from before a cut

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** 27 to 29 of 30 restores ended at an earlier revision, and said so only in passing.

**Cause.** One entry of a mirror has many of etcd's revisions, and the replay stepped back to before it.

**Fix.** The replay applies only the part of that entry which ends with the revision.

**Failed try.** The first version then compared the result with the point that was noted for the whole entry, and refused it.

**Test.** `TestAnArchiveRestoresEachRevisionFromBeforeTheCut` (lab/migrationtest). The tester's script gave 30 of 30.
