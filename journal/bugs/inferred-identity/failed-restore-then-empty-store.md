# A start after a failed restore founded an empty store

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** The manual's restore failed on all three voters, once for a truncated backup and once for a write that found no room. They were then started, as a script or a boot would.
They founded an empty store at revision 1, and answered reads with no credential.

**Cause.** A restore that failed deleted the folder that marks it as unfinished, so the directory passed for a new one. Only [an interrupted one](killed-restore-then-empty-store.md) left it.

**Fix.** Every restore that does not finish deletes its files and leaves the folder.

**Cost.** A failed restore leaves two empty entries in its directory. To start there with no data, delete the folder that the replica's message names.

**Test.** `TestNothingStartsOnARestoreThatFailed` fails without the fix. `TestBadFilesLeaveNothingBehind` required the old behaviour. It is now
`TestBadFilesLeaveOnlyTheMarkOfARestore`, which requires exactly the lock and the empty folder for the same files.

A model-run test of the fix gave good, bad and missing backups to the directory of a running and of a stopped voter, and to the folders in and around it. All 40 restores were refused, and added or removed no file.
