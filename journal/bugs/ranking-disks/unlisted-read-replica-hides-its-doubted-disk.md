# An unlisted read replica did not tell of a disk that it had set aside

**Status:** fixed.

**Found by** a model-run review, as a lead.

**How it showed.** A read replica that no surviving disk listed had lost its log. It ran beside the accepted voters for a minute and never called them, though its file had writes that they lacked.

**Cause.** Its answer covered a disk that was set aside. Its own call was made only with a live file.

**Fix.** One function makes the claim for both.

**Cost.** Until it has a new file, such a replica asks its voters for their status several times a second.

**A wrong guess** was that an unlisted read replica which is never restarted does not call either. It does: disks that lack its listing are a minority, so it finds no trace of its cluster. `TestUnlistedReadReplicaThatWasNeverStoppedCallsTheFounders` passed before any change.

**Test.** `TestUnlistedReadReplicaTellsTheFoundersOfADiskThatItHasSetAside` (lab/scenarios).
