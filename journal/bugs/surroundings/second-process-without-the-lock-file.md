# A second process got onto a data directory whose lock file was gone

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** A sole voter's `lock` file was deleted, as if it were stale. `swapline accept` then ran under the live replica and took its log away, while the replica went on acknowledging writes.
After a kill and a second `accept`, 45, 158 and 322 of them were missing in three runs. With the file left alone, `accept` was refused and none was.
Likewise, `snapshot restore` wrote into the directory of a replica that was still running, once its contents had been moved away as the manual says.

**Cause.** The lock was on that one file, and whoever came next made another.

**Fix.** `vfs.Lock` also locks the directory itself. The file stays, for earlier releases and for other clients of an NFS server. A file system that cannot lock a directory has only the file, as before.

**A renamed directory.** If the whole directory was renamed under a running replica, a new one at its path was not locked, and the replica, which finds its files by path, would write into that.
The name is now locked too, as one byte of the parent directory. An abstract socket would have done that only within one network namespace, and a file in the parent needs the right to write there. A parent that cannot be read leaves the name unlocked.

**Cost.** Two descriptors.

**Test.** `TestRunningReplicaHoldsItsDirectoryWithoutItsLockFile` failed for both commands without the fix.

A model-run test of the fix ran `serve`, `accept` and `snapshot restore` of this build and both releases against a live replica, on ext4, tmpfs, overlayfs, a bind mount and FUSE, and through a symbolic link. Each was refused. NFS was not tried.
