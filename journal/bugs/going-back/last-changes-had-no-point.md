# No `--until` reached an archive's last changes of users

**Status:** fixed.

**Found by** a model-run review, as a lead, and then on real processes by a model-run test of the operator's tools.

**How it showed.** In a test's archive, a role was added after the last revision, and arrived later than the time in its file's name. That happens when the replica gets entries over 3 s after it was last known to be current.
The refusal offered only the revision, and did not say that this leaves anything out.

**Cause.** A revision stops before such a change, and a time is refused beyond the last at which the archive is known to be complete.

**Fix.** `--until` also takes the name of a file. A refusal offers that where no time reaches the end. It costs nothing.

At first a restore went past a named base that was missing or damaged, as a model-run test showed (`TestAMissingBaseIsNotPassedWhenItIsThePoint`).

**Test.** `TestThePointThatARefusalOffersHasWhatChangedAfterTheLastRevision` (archive).
