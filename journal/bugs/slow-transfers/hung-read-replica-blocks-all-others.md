# Read replicas that hung in a transfer kept new ones from starting

**Status:** fixed.

**Found by** a model-run test of membership.

**How it showed.** With two such, a third had no upstream after 60 s.

**Cause.** An upstream sends one file at a time, and counted a downstream as fetching until it said where to resume.

**Fix.** One that has been sent nothing for 15 s no longer counts, as busy or for a place. If its place has been taken when it finishes, it looks for another with its new file.

**Not chosen.** Dropping its feed. That would cancel the sync and check of a large file on a slow disk, every time.

**Cost.** A newcomer still waits those 15 s behind each.

**Test.** `TestReadReplicaThatHangsInATransferKeepsNoOtherWaiting` failed without the fix.
