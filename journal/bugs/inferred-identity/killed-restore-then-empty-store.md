# A start after an interrupted restore founded an empty store

**Status:** fixed.

**Found by** a model-run test of the recovery tools.

**How it showed.** A restore was killed, and the service started as at a boot. It denied saved keys, had authentication off, and used revision 2 again.

**Cause.** Only the restore knew the name of its unfinished disk, so the directory passed for a new one.

**Fix.** `datadir` owns that name, and neither `serve` nor `accept` runs while it is there with no live disk. Two more windows were of the same kind. The restore read the whole backup for its checksum
before it made anything, and it cleaned up after SIGTERM, which is what a reboot sends. It now makes the folder first, and leaves it when it is interrupted. A restore that fails with an error [leaves it too](failed-restore-then-empty-store.md).

**What is left.** A restore that is killed before it has made that folder leaves a directory that is as empty as before. That takes about 20 ms, nearly all of it the start of the process.
On busy cores, 42 of 80 restores that were killed after 80 ms had not got that far. Only `--initial-cluster-state existing` keeps such replicas from founding.

**Cost.** None.

**Test.** `TestNothingStartsOnAnInterruptedRestore` failed at each of its three steps without the fix.
