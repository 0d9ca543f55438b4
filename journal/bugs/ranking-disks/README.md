# Ranking disks

**What these bugs share.** After a lost majority, `swapline accept` must go on from the disk with every surviving write. It ranked only the disks that it happened to see, by a rule of raft that holds only among a majority with one history.

**What answers them today.** The chosen disk must [cover every other](accept-prefers-an-uncommitted-term.md), and forked disks are not ranked. The recovery [waits for every listed member and read replica](../../decisions/membership/waiting-for-absentees.md).

| Entry | About | Status |
|---|---|---|
| [absent-standby-serves-the-old-primary](absent-standby-serves-the-old-primary.md) | A replica that missed a promotion served the old primary | fixed |
| [accept-advises-a-restore-before-all-are-heard](accept-advises-a-restore-before-all-are-heard.md) | Accepted voters advised a restore from one read replica while a newer one was unheard | fixed |
| [accept-ignores-a-read-replica-of-a-newer-cluster](accept-ignores-a-read-replica-of-a-newer-cluster.md) | `accept` went on from a disk that had missed a restore | fixed |
| [accept-ignores-a-read-replicas-doubted-disk](accept-ignores-a-read-replicas-doubted-disk.md) | `accept` ignored a disk that a read replica had set aside | fixed |
| [accept-ignores-a-read-replica-that-is-ahead](accept-ignores-a-read-replica-that-is-ahead.md) | `accept` goes on without writes that a read replica has | open in part |
| [accept-misses-a-member-added-later](accept-misses-a-member-added-later.md) | `accept` went on without a running voter that no survivor listed | fixed |
| [accept-never-hears-a-crashed-read-replica](accept-never-hears-a-crashed-read-replica.md) | Accepted voters never heard a read replica that had crashed | fixed |
| [accept-picks-a-side-of-a-rollback-in-one-directory](accept-picks-a-side-of-a-rollback-in-one-directory.md) | `accept` picked a side of a rollback within one directory | fixed |
| [accept-picks-a-side-of-a-rollback](accept-picks-a-side-of-a-rollback.md) | `accept` picked a side of a rollback | fixed |
| [accept-prefers-an-uncommitted-term](accept-prefers-an-uncommitted-term.md) | `accept` preferred a later term to a committed write | fixed |
| [accept-ranks-disks-that-were-in-dispute](accept-ranks-disks-that-were-in-dispute.md) | `accept` let the wrong side of a dispute win | fixed |
| [accept-seals-a-file-that-lacks-writes](accept-seals-a-file-that-lacks-writes.md) | `accept` sealed a file that lacked writes of its log | fixed |
| [accept-takes-the-older-copy](accept-takes-the-older-copy.md) | `accept` took the older of two disks in a directory | fixed |
| [accepted-founder-ignores-newer-disks](accepted-founder-ignores-newer-disks.md) | An accepted voter founded alone, beside newer accepted disks | replaced |
| [accepted-founders-wait-for-themselves](accepted-founders-wait-for-themselves.md) | The accepted disks of a failed promotion waited for themselves | fixed |
| [accepted-read-replica-does-not-call](accepted-read-replica-does-not-call.md) | An accepted read replica did not always stop a founding without its writes | fixed |
| [copies-share-a-listing](copies-share-a-listing.md) | Copies of one read replica that shared a URL had one listing | fixed, from cluster version 7 |
| [founders-yield-one-by-one](founders-yield-one-by-one.md) | A repeated promotion founded from the worst disk | fixed |
| [hung-disk-blocks-a-promotion](hung-disk-blocks-a-promotion.md) | One hung disk blocked a forced promotion | fixed |
| [old-primary-yields-to-blank-founders](old-primary-yields-to-blank-founders.md) | The old primary yielded to a cluster with no file | fixed |
| [promotion-leaves-out-the-best-disk](promotion-leaves-out-the-best-disk.md) | A forced promotion dropped the best disk by itself | fixed |
| [promotion-names-a-lost-revision](promotion-names-a-lost-revision.md) | A promotion named a revision as kept that it had lost | fixed |
| [wait-outlasts-the-absent-standby](wait-outlasts-the-absent-standby.md) | Starting the absent voter did not end the wait after a reboot | fixed |
| [give-up-drops-every-replica-of-a-name](give-up-drops-every-replica-of-a-name.md) | `accept --give-up NAME` dropped every read replica of that name | fixed |
| [blank-founder-passes-for-a-read-replica](blank-founder-passes-for-a-read-replica.md) | `accept` took a blank founder for the read replica at its address | fixed |
| [promotion-drops-a-doubted-disk](promotion-drops-a-doubted-disk.md) | A forced promotion went without a disk that was set aside | fixed |
| [old-replica-promotes-without-give-up](old-replica-promotes-without-give-up.md) | A promotion through a replica of the fourth release needed no `--give-up` | fixed |
| [old-replica-drops-one-that-falls-silent](old-replica-drops-one-that-falls-silent.md) | A replica of the fourth release left out one that had just fallen silent | fixed |
| [accept-ignores-the-cluster-that-went-on](accept-ignores-the-cluster-that-went-on.md) | `accept` ignored a read replica of the cluster that its disk was restored from | fixed |
| [unlisted-read-replica-hides-its-doubted-disk](unlisted-read-replica-hides-its-doubted-disk.md) | An unlisted read replica did not tell of a disk that it had set aside | fixed |
| [wait-for-takes-any-founder](wait-for-takes-any-founder.md) | `--wait-for` took any founder at that URL for the replica | fixed |
| [reverted-voter-forgets-its-standby](reverted-voter-forgets-its-standby.md) | A reverted voter served beside its promoted standby | fixed |
| [accept-skips-an-unstarted-member](accept-skips-an-unstarted-member.md) | `accept` went on without a listed member that had no name yet | fixed |
| [damaged-read-replica-passes-for-behind](damaged-read-replica-passes-for-behind.md) | A read replica with a damaged log passed for one that was behind | fixed |
| [forked-disks-after-a-compaction](forked-disks-after-a-compaction.md) | `accept` ranked forked disks by length after a compaction | fixed |
| [survivor-passes-for-the-member-at-its-address](survivor-passes-for-the-member-at-its-address.md) | `accept` skips a member whose address a survivor has taken | fixed |
| [removed-members-disk-waits-for-nobody](removed-members-disk-waits-for-nobody.md) | A removed member's disk does not wait for the only member left | fixed |
| [wrong-clock-unlists-read-replicas](wrong-clock-unlists-read-replicas.md) | One read replica's wrong clock dropped the others from the list | fixed |
| [shared-url-hides-a-claim](shared-url-hides-a-claim.md) | A read replica's claim hid that of another with its URL | fixed |
| [empty-directory-counts-as-heard](empty-directory-counts-as-heard.md) | A replica whose volume was not mounted counted as heard | fixed |
| [promotion-ranks-forked-disks-by-length](promotion-ranks-forked-disks-by-length.md) | A forced promotion ranked forked disks by length after a compaction | fixed |
| [shared-url-has-one-listing](shared-url-has-one-listing.md) | Two read replicas with one peer URL had one listing | fixed |
