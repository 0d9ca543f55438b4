# A slow backup ended a transfer

**Status:** fixed.

**Found by** a model-run test of memory bounds.

**How it showed.** A read replica was fetching 2 GB over a slow link. A backup began, most keys were deleted and compacted, and the donor dropped the transfer's state.

**Cause.** Once old pins together held back too much, the oldest went, whatever it was for.

**Fix.** A donor marks its checkpoints. Those are never expired for room, and each adds its file's length to what pins may hold. Past that, the oldest of the other pins goes.
Only putting transfers last in the order would have expired every short read in turn while two transfers held the room.

**Cost.** A file can grow by its own length for each transfer. A donor sends two at a time, and keeps a broken one for a while.

**Test.** `TestYoungerBackupNeverExpiresATransfer` (backend).
