# One cluster, one history

**Status:** replaced in part by [epochs](epochs.md) and [the store ID](store-id.md).

## The problem

Real processes showed ways in which the edges of a cluster's life lost saved writes, or stopped an intact cluster. The test of each was run
against the first release, or with its remedy switched off, and failed there.

| Story | What the first release did |
|---|---|
| Two founders grow to five, and both are wiped | They founded again, and read a saved key as absent |
| Founders are restored from different backups, or with different flags | The most advanced won, and the others were deleted |
| Two of three are restored. The third returns, and its log advises `accept` | The old cluster's disk won on raft term |
| A restore with etcd's usual `--bump-revision 1000000000`, after one with no flags | Revision 1,000,000,003 came after 1,799,238,647,422,776 |
| A machine is reverted with its memory | A read gave the value from before a saved write |
| Inodes are renumbered, or birth times appear | An intact disk was doubted, and a sole voter then ran and served nothing |
| Five shrink to three, all are killed, and two start | They waited for a majority of five |

Three assumptions were behind most of it: that the founders in a replica's settings are all there is to ask, that term and index rank any two disks, and that
a replica which has caught up has no use for the disk that it set aside.

## Hearing from the survivors

| Option | Verdict |
|---|---|
| Let `new` found only once, by a mark outside the data directory | A re-imaged machine loses the mark too |
| Make `existing` the default, and found by a command | Safe, but no configuration for etcd would start |
| Take a refused handshake from any cluster as the sign | Works with the first release too, but says nothing of whom to ask, so the replica could only wait |
| **A survivor that finds a stranger at a member's address invites it** | Survivors redial every 50 ms already. The invitation lists the members, so the replica heals whatever its settings |

A blank disk records the invitation, or a restart during an outage would forget it. A restored or accepted one only waits while invitations keep coming: its operator
has asked for a new cluster, and need only stop the old one.

The price is a wait before every founding. In 40 restarts of a wiped voter on loopback, on 32 cores at a load of about 25, the invitation came 6 to 40 ms after the listening began
(median 17). The wait is 500 ms there. Between machines it is 2 s, which was reasoned and not measured: a dial to a machine that was down can be waiting a second to resend its SYN.

Listening cannot help founders that are wiped and also cut off. So settings are refused too, where they let a minority found.

- The old guard looked only at the leader's own settings, so it missed every case once an added member led. The leader now asks each member.
- The first plan refused a start by the replica's own settings alone. But one founder with `existing` makes the others harmless, and growth is rightly allowed then. They would have been refused
  at their next restart, perhaps after a power cut. A start is now refused only if every one of its founders answers with the same settings. Those are a minority, so the refusal never costs the majority.
- That check first counted the voters of the storage file, and missed a restart within a flush of the growth.

## Ranking disks

Term and index order the logs of one cluster and nothing else. Revisions would have ranked the restored pair above the old disk, but not after `--keep-revision`, and would have ranked a mistaken
delete above the backup that undoes it. No rule is right, so there is none: founders with different data found nothing, unless all were accepted and all come from one cluster.
Every founder checks all of that before any gives up its data. The old order of checks let one set its disk aside for a founding that another then refused.

A bump is still written into the restored file, and the founding raises the revision from there as it does by default. Storing the bump in the identity would have given exactly the larger of
the two, at the cost of one more thing for founders to agree on.

## What may be deleted

A disk that was set aside is deleted only if its identity or its file names the cluster in which the replica has since caught up. Anything else moves to `kept/`. The losers of an `accept`
have nothing that the winner lacks if their logs were whole, but that exception would have saved only some disk space after a disaster, so there is none.

Removing a directory took an operator's safety copy with it. Files are now removed by name, and what is left moves to `kept/`.

`accept` used to drop a log that had any damage. Skipping only the bad segment was the first idea, but a small log has one segment. Each frame names the entry that it follows and has a checksum salted
by its offset, so `raftlog.Salvage` can find the frames after a hole and chain them from the storage file's index. While writing it we found another fault: a crash between
applying the log and replacing the identity left uncommitted entries applied under the old ID. `accept` now disowns the disk first. It also deleted the log before it had read the whole file, so a file that then proved damaged had lost its log as well. Our rewrite kept that order at first.

## A machine reverted with its memory

It keeps its number for the run and the counter that it started with, which were all that a greeting had. A greeting now also has the counter as it is, and the highest heard from the other end.
Its connections cannot survive, so it meets one or the other before any message passes between it and a peer that knows better.

Acting on a report whose counter falls was rejected. A report can be overtaken by one on a newer connection, and a false accusation costs a healthy disk. For the same reason only the greeter
decides, and only if its log has not grown since it spoke.

## Copies and remounts

| Option | Verdict |
|---|---|
| Inode and birth time must both match | The fault |
| **Birth time where both sides have one, and otherwise the inode** | Survives renumbering, a new kernel and a missing `statx` |
| Without birth times, the change time of a file that is never written | Would admit FUSE. But `chown` changes it, and `rsync` over a live directory leaves that file alone, so a copy passes |
| **Without birth times, refuse the kinds of file system that may renumber** | FUSE, SMB and FAT, at a voter's first start. A FUSE file system whose numbers do last is refused as well, as nothing tells it apart |

## Counting the right voters

The storage file is up to a second behind the log, so a restart could wait for voters that had left. Applying the committed changes first was not enough: a member that was
away during the removals has none of them, and its vote may be the one that is needed. With only that remedy, `TestMajorityOfAShrunkClusterResumes` failed. A replica that lacks a majority
for half a second now also takes the newest membership that a peer has applied.
