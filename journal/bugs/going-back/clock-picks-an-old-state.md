# After a clock was briefly ahead, a time restored an old state

**Status:** fixed.

**Found by** a model-run test of backups.

**How it showed.** The archiver's clock was an hour ahead for 4 s. For the next hour, `--until TIME` succeeded with the state from before the step, and `history --until` left writes out.

**Cause.** A name's time never fell, and a reader took the first name past its target for the end.

**Fix.** Names follow a clock that is set back, and a chain goes from file to file by their indexes. `archive/times.go` reads the dates in the order of writing. A time is refused if the clock showed it twice, or stepped over it on the way there.
The same rule runs over the points within a file, and across one directory's eras. `snapshot status` lists such times. Both lag metrics now count on the monotonic clock: a clock that was set back had held them at zero.

**Mended after a model-run test of this fix.** A step that was over before the file was named showed in one point alone, so points are now compared with the names around them too. A second test found the first file after a base left out of that (`TestAClockThatIsBrieflyBehindJustAfterABaseRestoresNoLaterWrite`).
And a directory that was rolled back at a restore gave the new cluster a lower era than the old, which put all times in doubt. Two clusters' eras now count as ordered only if their revisions agree.

**Options that lost.**

| Option | Why |
|---|---|
| A new era at each step | Nothing could be restored until its base was written, and the revisions before that never |
| Date files by the monotonic clock from the start | A process that starts before NTP has set the clock would be wrong for good |
| Take the last point that is dated before the time | Right if the clock was ahead, but gives later writes if it was behind. The files look the same |

**What is left.** A clock that is wrong and is never set back dates files wrongly, and nothing in the archive shows that. Files that release 6 dated ahead [show the step only in their points](release-6s-clock-shifts-times.md).

**Cost.** After a step of an hour, an hour of times needs a revision or a file's name. Release 6 takes a step back in the names for a gap.

**Tests.** `TestATimeGivesItsOwnStateOrNoneAfterAStepThatOnlyAPointShows`, `TestARollbackOfTheDirectoryAtARestorePutsNoTimeInDoubt`, `TestATimeGivesItsOwnStateOrNoneAfterTheClockWasWrong`, `TestNamesAndTheLagOutlastAClockThatWasAhead` and `TestAHeadThatIsDatedAheadHidesNoLag`.
