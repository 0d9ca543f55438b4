# Forked history

**What these bugs share.** Raft names an entry by its index and term, and trusts a disk to remember. A reverted, cloned or restored disk breaks that trust, and can give old names to new entries or revisions. Each early guard compared histories in its own way.

**What answers them today.** A restarted voter [proves its disk](../../decisions/membership/proving-a-disk.md). [Epochs](../../decisions/membership/epochs.md) give one comparison of histories, and [digests](../../decisions/membership/entry-digests.md) expose a fork within an epoch. A restore takes [its first revision from the clock](../../decisions/operations/unsafe-defaults.md).

| Entry | About | Status |
|---|---|---|
| [added-voter-returns-blank-under-its-old-id](added-voter-returns-blank-under-its-old-id.md) | An added voter that was rolled back to its empty disk voted under its old ID | fixed |
| [clone-with-memory-keeps-its-id](clone-with-memory-keeps-its-id.md) | A voter cloned with its memory ran beside the original | fixed |
| [copy-displaces-its-original](copy-displaces-its-original.md) | A copy of a voter's volume displaced its original | open |
| [counter-proves-a-disk-that-ran-on-the-third-release](counter-proves-a-disk-that-ran-on-the-third-release.md) | A counter proved a reverted disk that had run on the third release | replaced |
| [first-voter-reverted-to-before-its-upgrade](first-voter-reverted-to-before-its-upgrade.md) | A first voter that was reverted to before its upgrade kept its own history | replaced |
| [idle-run-elsewhere-leaves-no-trace](idle-run-elsewhere-leaves-no-trace.md) | A volume's run on another machine left no trace | fixed |
| [lasting-counter-misses-a-burst](lasting-counter-misses-a-burst.md) | The lasting counter missed the end of a burst, so a rollback passed | fixed |
| [learner-passes-for-a-voter](learner-passes-for-a-voter.md) | A learner's pass counted as a voter's | fixed |
| [mark-follows-an-empty-read-replica](mark-follows-an-empty-read-replica.md) | The mark of a whole cluster could follow an empty read replica into another cluster | fixed |
| [paused-read-replica-answers-after-a-rollback](paused-read-replica-answers-after-a-rollback.md) | A read replica that was paused through a rollback gave lost writes | fixed |
| [quarantined-disk-is-compared-late](quarantined-disk-is-compared-late.md) | A quarantined disk was compared late, or with nobody | fixed |
| [read-replica-answers-just-after-a-rollback](read-replica-answers-just-after-a-rollback.md) | Read replicas gave lost writes for a moment after a quick rollback | fixed |
| [read-replica-outlives-a-rollback](read-replica-outlives-a-rollback.md) | A read replica went on with writes that the voters had lost | replaced |
| [read-replica-slips-past-the-comparison-of-terms](read-replica-slips-past-the-comparison-of-terms.md) | A read replica with lost writes got past the comparison of terms | replaced |
| [read-replica-still-applying-lost-writes](read-replica-still-applying-lost-writes.md) | A read replica that was still applying lost writes passed the comparison of terms | fixed |
| [removed-voters-depose-the-last-one](removed-voters-depose-the-last-one.md) | Removed voters that were reverted together deposed the last one | replaced |
| [replaced-first-voter-serves-for-good](replaced-first-voter-serves-for-good.md) | A reverted first voter was a second cluster for good, once its member had been replaced | fixed |
| [replica-ahead-of-its-upstream-mixes-histories](replica-ahead-of-its-upstream-mixes-histories.md) | A read replica that was ahead of its upstream could be fed another history | fixed |
| [restore-goes-by-slow-clocks](restore-goes-by-slow-clocks.md) | A restore went by slow clocks, though one founder had the right time | fixed |
| [resume-outlasts-its-election](resume-outlasts-its-election.md) | One `swapline resume` covered a second reboot | fixed |
| [restart-counts-as-a-reboot-at-version-3](restart-counts-as-a-reboot-at-version-3.md) | At cluster version 3, a plain restart counted as a reboot | replaced |
| [reverted-first-voter-goes-on-beside-its-peers](reverted-first-voter-goes-on-beside-its-peers.md) | A reverted first voter's history went on although its peers had returned | open in part |
| [reverted-first-voter-outgrows-its-peers](reverted-first-voter-outgrows-its-peers.md) | A reverted first voter outgrew what its peers remembered | replaced |
| [reverted-first-voter-serves-alone](reverted-first-voter-serves-alone.md) | A reverted first voter served alone until a peer called | fixed |
| [reverted-volume-forgets-writes](reverted-volume-forgets-writes.md) | A reverted volume helps a majority to forget a saved write | replaced |
| [reverts-that-went-unexposed](reverts-that-went-unexposed.md) | Two reverts that went unexposed | fixed |
| [revisions-repeat-after-a-start-in-the-future](revisions-repeat-after-a-start-in-the-future.md) | Revisions repeat after a cluster that started in the future | open in part |
| [revisions-repeat-after-quick-second-restore](revisions-repeat-after-quick-second-restore.md) | Revisions repeated after restores in quick succession | open in part |
| [strays-of-a-reverted-voter-go-on](strays-of-a-reverted-voter-go-on.md) | Members that a reverted voter was given went on for good, if they missed its giving way | replaced |
| [waiting-voters-advise-starting-a-running-one](waiting-voters-advise-starting-a-running-one.md) | Voters that waited for a quarantined voter advised starting it | fixed |
| [witness-behind-the-trimmed-log](witness-behind-the-trimmed-log.md) | A witness behind the trimmed log lost the only copy of acknowledged writes | replaced |
| [old-primary-cannot-hear-of-its-successor](old-primary-cannot-hear-of-its-successor.md) | In an upgrade, an old primary never yielded to its promoted standby | fixed |
| [sound-disk-misses-too-many-elections](sound-disk-misses-too-many-elections.md) | A member that has missed 1,024 elections gives up a sound disk | fixed |
| [voters-serve-on-after-proof-of-a-loss](voters-serve-on-after-proof-of-a-loss.md) | Reverted voters served on after a replica had shown them the lost writes | fixed |
| [unregistered-old-primary-never-yields](unregistered-old-primary-never-yields.md) | An old primary that was unregistered during an upgrade never yielded | fixed |
| [unproven-candidate-stays-out](unproven-candidate-stays-out.md) | A rebooted voter that stood as another won stayed out for good | fixed |
| [lone-member-behind-a-revived-log](lone-member-behind-a-revived-log.md) | A lone member did not stop voters that had revived the end of a log | replaced |
| [accepted-loss-stops-later-voters](accepted-loss-stops-later-voters.md) | An accepted loss stopped later voters again | replaced |
| [reverted-voter-on-the-third-release](reverted-voter-on-the-third-release.md) | A reverted voter that still runs the third release loses a write | replaced |
| [revert-to-before-an-upgrade](revert-to-before-an-upgrade.md) | Voters that were reverted to before their upgrade served on when shown their loss | fixed |
| [revert-to-before-a-restore](revert-to-before-a-restore.md) | Voters that were reverted to before a restore served on beside its read replica | replaced |
| [inherited-choice-skips-no-revisions](inherited-choice-skips-no-revisions.md) | Voters that heard of a choice at second hand used the lost revisions again | replaced |
| [original-majority-yields-to-a-revived-log](original-majority-yields-to-a-revived-log.md) | The original majority gave way to one that had revived the end of a log | replaced |
| [stray-learner-stops-a-sound-majority](stray-learner-stops-a-sound-majority.md) | A reverted first voter's learner stopped a sound majority | replaced |
| [quarantined-disk-is-compared-too-late](quarantined-disk-is-compared-too-late.md) | A replica rejoined a false history, and answered before its quarantined disk was compared | fixed |
| [replaced-voter-beside-a-standby-loses-its-disk](replaced-voter-beside-a-standby-loses-its-disk.md) | Beside a standby, a replaced voter erased the last copy of writes | fixed |
| [old-primary-ignores-the-standbys-heirs](old-primary-ignores-the-standbys-heirs.md) | An old primary served on once the promoted region's voters had been replaced | fixed |
| [clock-chooses-between-forced-regions](clock-chooses-between-forced-regions.md) | A clock chose between two regions that were both promoted by force | fixed |
| [late-read-index-ends-a-partial-feed](late-read-index-ends-a-partial-feed.md) | A partial replica took its new upstream for one of another history | open in part |
| [release-6-steps-down-by-the-clock](release-6-steps-down-by-the-clock.md) | Of two forced regions, one on release 6 still stepped down by the clock | fixed |
