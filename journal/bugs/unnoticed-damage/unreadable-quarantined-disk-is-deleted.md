# A quarantined disk that could not be read passed for blank, and was deleted

**Status:** fixed.

**Found by** a model-run review of the design, and then shown by a model-run test on real processes.

**How it showed.** A voter was down with the only copy of three writes, and the others were rolled back and resumed. Its storage file was damaged, so it quarantined its disk.
It rejoined, answered with the old value, and deleted that disk with its sound log. One failed `open` of a sound file did the same.

**Cause.** Every error in reading a quarantined disk gave the empty history, which is behind every other. The log was read only after the file, and only up to its first bad frame.
The same dropped errors made a disk with only a log left count as blank when its name was needed, and as having no data in a recovery.

**Fix.** `Disk.Account` reads the identity, the file and the log each by itself, and every judgement of a closed disk goes by it.

- An error of the system says nothing about the disk. The replica reads again, serves nobody meanwhile, and says which folder to mend or move.
- If the file is damaged or missing, or the log has a gap, the log's last run is a history of its own, and can stop the store.
- The entry that has an epoch's ID is usually trimmed. So the identity keeps a copy of the epoch in which the log begins, with the store's ID and lineage. It is saved off the write path, when that epoch changes.
- What still cannot be compared goes to `kept/`: a damaged identity, a log that lacks its last batch, or a damaged file beside a log with no entries or of no known epoch.
- A disk is deleted only after a last comparison with digests. One whose history a choice has named is kept, since that choice has compacted the digests.

**A hole in the first fix.** A model-run test removed the file, and damaged the log's last entry. Frames with no entry followed that, so the last run was empty, and the disk passed for blank again. A log now counts as empty only if it is known to begin there, and its first run is compared too.

**A bug of the first fix.** In 8 of 130 seeds with damage and a later recovery, `accept` asked its operator about such a kept disk, since the live one was compacted past it. One whose readable part has been compared now gets a name that ends in `-damaged`, and needs no second proof.

**Options that lost.** To compare a log by terms alone needs no copy, but two leaders can have one term after a rollback, and release 6 would take a missing ID for another leader's.
To keep every damaged disk is simpler, but raises an alert and holds a file's worth of room after each flipped bit.

**Cost.** A bad sector in a quarantined disk keeps its replica out until an operator moves the folder. More damaged disks are kept. A log by itself has no digests, so it cannot show a leader that was rolled back with its memory.
The identity has a new field, which older releases ignore.

**Tests.** `TestAQuarantinedDiskWithAPartSpoiledStillStopsTheStore`, `TestAReplicaServesNobodyWhileItCannotReadItsQuarantinedDisk` (lab/sim); `TestADamagedDiskIsDeletedOnlyIfTheRestShowsItToBeSuperseded`, `TestADiskWithOnlyALogLeftIsNotBlank` (datadir).
