# A value that was erased during a backup stayed in the file after the backup

**Status:** fixed.

**Found by** a model-run test of the manual's steps for erasing a value.

**How it showed.** `defrag` succeeded beside a slow backup. 30 s after that had ended, the value was still in the storage file.

**Cause.** A purge erases the holes of its last moment. An extent that a pin held became a hole later, and nothing came back for it.

**Fix.** A purge that was held back leaves a note, an empty file beside the storage file. The flusher erases the holes again once the pins of that time have ended, or at the next start, and deletes the note.

**Options that lost.** To have `defrag` wait or fail would tie it to any client's slow list. To erase the holes at every start costs each start, and the writes that fill them again.

**Cost.** One more pass over the holes after most defragmentations under load. Release 6 logs that it ignores the note.

**Test.** `TestWhatAPinHeldThroughADefragmentationIsErasedOnceItEnds` (backend).
