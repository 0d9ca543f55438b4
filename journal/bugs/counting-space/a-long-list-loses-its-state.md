# A list of over half an hour failed after a compaction

**Status:** fixed.

**Found by** a model-run [comparison of the manual's statements](../../reviews/contradictions.md).

**Cause.** Every old state expired after 30 minutes, though the room that such states hold back has a limit of its own. Only a replaced file needs the limit in time, since nothing else bounds how many of those stay on the disk.

**Fix.** A list, or a watcher's large revision, holds a state of the live file for any time. It holds the file that was replaced last until it has gone unread for 30 minutes, as a backup does. Earlier files expire as before (`backend/pins.go`).

**What is left.** A list that outlasts two swaps or defragmentations of its replica, and then another half hour, still needs its revision. The other choice is a disk that one slow reader can fill.

**Cost.** A reader that has stopped holds back its room until its connection ends, or the limit on room is reached. One that goes on slowly keeps one replaced file.

**Tests.** `TestAScanOfOverHalfAnHourOutlastsACompaction`, `TestALongReadKeepsOnlyTheLastRetiredFileAndOnlyWhileItGoesOn`.
