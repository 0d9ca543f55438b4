# A clock that was set on release 6 still shifted this build's times

**Status:** fixed.

**Found by** the model that mended [the timeline](clock-step-moves-the-timeline.md) and [the archive's dates](clock-picks-an-old-state.md), from reading.

**How it showed.** With one member on release 6 whose clock had been set forward by 15 s, an upgraded one took revision 35 for 20, which `revert` would act on.
And after release 6's archiver had been an hour ahead for one file, a restore to a later time gave the state from before that file.

**Cause.** Release 6 counts its points' ages on the wall clock, and this build merged them with its own. Its archiver never lets a name's time fall, and this build looked for a step back only in the names.

**Fix.** A timeline from this build ends in one more byte, which release 6 passes over. One without it is not merged. The commands refuse a time from a replica on release 6, which they know by its not giving its clock.
Release 6 dates files a millisecond apart while its clock is behind the last name. A restore and `history` read the points of one file in each such run, and refuse the times that the clock was set back past.

**Option that lost.** To believe two members on release 6 that agree. Each takes over the others' points when it starts, so they can agree on a wrong time.

**Cost.** `revert` and `history` on a cluster know no time from before its first member was upgraded. A revision still works. A restore to a time reads one more file for each later outage of the archiver.

**Tests.** `TestAMemberOnRelease6MovesNoRevisionInTime` and `TestATimeGivesItsOwnStateOrNoneAfterRelease6HidAStepOfTheClock` failed without the fix.
