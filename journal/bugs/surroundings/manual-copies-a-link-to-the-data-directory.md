# The manual's copy of a data directory could be the directory itself

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** Each voter's data directory was a symbolic link to a volume. The manual's steps for reading a replica's state were followed on two of three.
Those two then waited as accepted disks, and the cluster did not come back.

**Cause.** `cp -a` copies the link, so `swapline accept` ran on the voter's own disk. If the target is there already, it copies into it, and an earlier copy would be accepted.

**Fix.** The manual makes a new directory, and copies the contents with links followed.

**Test.** `TestManualsCopyOfALinkedDirectoryLeavesTheVoterAlone` runs the manual's line.
