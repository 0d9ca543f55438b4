# A clock that was wrong for seconds deleted an archive

**Status:** fixed.

**Found by** a model-run test of backups, which stepped one process's wall clock.

**How it showed.** With the clock two days ahead for one review, all but the newest base went. With it two days behind at the start of an era, all of the earlier era went.

**Cause.** A base was old if its name was older than the wall clock less the retention. Either reading can be wrong.

**Fix.** `archive/prune.go`, for the directory and the bucket alike. A base's age is how long the archive has run since, summed over the steps between its files' dates. A step of over 40 s counts as none, since an archiver writes every 30 s.
From the moment that a process first sees a base, the age grows by the monotonic clock. The wall clock only has a veto. Files go in the order of events, so those that were dated years ahead still expire.

**Options that lost.**

| Option | Why |
|---|---|
| Advance the cutoff by the monotonic clock, from the newest file at the start | A restart while the clock is ahead finds a newest file that is ahead too |
| Only the steps between files | A full disk stops the files, so nothing would ever free it |
| Keep every file whose name is younger than the cutoff | Files that were dated years ahead would stay that long |

**Cost.** Time for which the archiver was down does not count, so files can stay that much longer. A step of under 40 s can shorten the retention by as much.

**Tests.** `TestNoSettingOfTheClockMakesAFileExpire`, `TestFilesThatAClockDatedFarAheadExpireInTheirTurn` and `TestFilesExpireWhileNoneIsWritten`.
