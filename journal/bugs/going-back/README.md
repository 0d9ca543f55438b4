# Going back

A revert, a restore or an export gave another state than the operator had asked for or been told of.
In each, something stood in for the state that did not fix it: a key's absence, a revision, or the time in a file's name.

| Entry | About | Status |
|---|---|---|
| [revert-repeated-a-write](revert-repeated-a-write.md) | A repeat after a lost reply undid deletions | replaced |
| [revert-preview](revert-preview.md) | The preview missed later puts | fixed |
| [restored-mirror](restored-mirror.md) | A restored mirror made two stores | fixed |
| [uncopied-leases](uncopied-leases.md) | Leased keys of a restored mirror never expired | fixed |
| [status-during-a-job](status-during-a-job.md) | Status described the state before a job | fixed |
| [export-of-a-raised-revision](export-of-a-raised-revision.md) | An export defeated etcd's bump | fixed |
| [frozen-store-changed-users](frozen-store-changed-users.md) | A deleted user logged in to etcd | fixed |
| [base-after-the-revision](base-after-the-revision.md) | A restore began from a base taken after its revision | fixed |
| [time-in-a-gap](time-in-a-gap.md) | A file was dated by when it was closed | fixed |
| [recent-copy-of-an-archive](recent-copy-of-an-archive.md) | A copy under a minute old restored with no point | fixed |
| [leases-end-in-a-copy](leases-end-in-a-copy.md) | Leases ended in a copy, and `make-mirror` deleted live keys | fixed |
| [revert-starves-under-a-rate-limit](revert-starves-under-a-rate-limit.md) | `revert` starved itself under a rate limit | fixed |
| [export-drops-quotas](export-drops-quotas.md) | An export left quotas behind, and did not say so | fixed |
| [revert-and-a-hung-replica](revert-and-a-hung-replica.md) | `revert` waited for a hung watch, and passed over a hung member of etcd | replaced |
| [linked-copy-of-an-archive](linked-copy-of-an-archive.md) | A hard-linked copy of an archive restored with no point | fixed |
| [recovery-ends-the-upgrade-hold](recovery-ends-the-upgrade-hold.md) | A recovery ended `upgrade hold` | fixed |
| [volume-snapshot-of-an-archive](volume-snapshot-of-an-archive.md) | A fresh snapshot of an archive's volume restored with no point | fixed |
| [last-changes-had-no-point](last-changes-had-no-point.md) | No `--until` reached an archive's last changes of users | fixed |
| [advice-drops-the-writes-since-the-cut](advice-drops-the-writes-since-the-cut.md) | The advice for a disk from before the cut dropped all later writes | fixed |
| [archive-of-a-migration](archive-of-a-migration.md) | `--until REVISION` gave an earlier revision from before a cut | fixed |
| [two-archives-across-a-rollback](two-archives-across-a-rollback.md) | A restore took two archives of one cluster for one history | fixed |
| [revert-behind-a-passing-key](revert-behind-a-passing-key.md) | A revert put back a key that was created and deleted just ahead of it | replaced |
| [clock-prunes-the-archive](clock-prunes-the-archive.md) | A clock that was wrong for seconds deleted an archive | fixed |
| [clock-picks-an-old-state](clock-picks-an-old-state.md) | After a clock was briefly ahead, a time restored an old state | fixed |
| [clock-step-moves-the-timeline](clock-step-moves-the-timeline.md) | One member's clock step had `revert` undo a later write | fixed |
| [drill-in-the-bucket](drill-in-the-bucket.md) | A rehearsal's data was restored as production's | fixed |
| [restore-failed-before-its-mark](restore-failed-before-its-mark.md) | After a failed restore, voters started as an empty store | fixed |
| [bucket-after-a-rollback](bucket-after-a-rollback.md) | After the archive's volume was rolled back, the shipper deleted new files | fixed |
| [lag-covered-what-no-restore-could-read](lag-covered-what-no-restore-could-read.md) | The shipping lag covered files under an old key, or not stored at all | fixed |
| [gap-in-a-migrations-archive](gap-in-a-migrations-archive.md) | An archive hid the revisions that a migration had skipped | fixed |
| [damaged-header-of-a-base](damaged-header-of-a-base.md) | One wrong bit in a shipped base's header ended a restore | fixed |
| [stopped-revert-and-a-compaction](stopped-revert-and-a-compaction.md) | A stopped revert could not be finished after a compaction | fixed |
| [backlog-dated-before-its-writes](backlog-dated-before-its-writes.md) | `history` dated a backlog before its writes were made | fixed |
| [cut-off-archivers-base](cut-off-archivers-base.md) | An archiver that was cut off dated an old base as new | fixed |
| [revert-to-a-time-in-an-outage](revert-to-a-time-in-an-outage.md) | `revert` to a time in an outage undid earlier writes | fixed |
| [backup-from-before-the-hold](backup-from-before-the-hold.md) | The upgrade's own backup restored without the hold | fixed |
| [rehearsal-passes-for-a-successor](rehearsal-passes-for-a-successor.md) | A rehearsal that shipped in production's silence was restored as its successor | fixed in part |
| [keys-change-at-the-upgrade](keys-change-at-the-upgrade.md) | The shipping lag covered files that release 6 had encrypted to another key | fixed |
| [release-6s-clock-shifts-times](release-6s-clock-shifts-times.md) | A clock that was set on release 6 still shifted this build's times | fixed |
