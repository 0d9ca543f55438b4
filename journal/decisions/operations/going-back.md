# Going back

**Status:** current.

An operator could not leave Swapline without losing revisions, nor return to the first release once the cluster's version was raised. One format serves both,
since the first release imports etcd's snapshots. Writing format 2 would have served only the second, and kept its writer alive.

The file has a term and no storage version, which is how etcd knows the layout of 3.5. Records are already in order of revision, so bbolt only appends, in transactions of 8 MiB.
The sweep may be behind the floor, so the export leaves out what compaction would: etcd takes the floor as finished, and would keep those records until its next compaction.

## A backup with a job in it

The first version, in b32ac4e, read the backup in place. Since then a backup can hold [a job](../writes/jobs.md) that is half done, whose command is committed.

| Option | Verdict |
|---|---|
| Export what a read would see | Not built. Before the job is shown, that drops a write which a restore of the same backup keeps. |
| Refuse such a backup | Not built. The operator finds out with the cluster already stopped. |
| Build the state as a restore does, and export that | Chosen. It costs a working copy on disk. It also brings the restore's checks, its refusal of a file that lacks its log, and older formats. |

Epochs and the store ID have no place in etcd's file, and stay behind with the members.

## Checks

etcd 3.7 restores an export and gives the same answers at every revision, the same events, leases, users and roles. So does the third release.
A `kube-apiserver` that is never restarted moves from etcd to Swapline and back, with each object's revision kept. It has no other load, and the test does not count its relists.
The tests of [the live migration](live-migration.md) later added etcd 3.5 and 3.6, and an API server under load whose lists are counted.

## At size

The first version, with values of 1,000 random bytes and its files in memory, on six cores of a shared machine. One run each. Today's has not been timed at these sizes.

| Keys | Export | Its peak memory |
|---|---|---|
| 200,000 | 275 MB in 2.0 s | 69 MiB |
| 2,000,000 | 2,753 MB in 19.4 s | 94 MiB |
