# Unnoticed damage

**What these bugs share.** Damage on a disk passed for a normal state, such as a torn write or a new log, or was met by a reader that told nobody.

**What answers them today.** The log [tells a torn tail from damage](../../decisions/storage/raft-log.md), within [the limit of one sync](../../decisions/storage/one-sync.md), and itself reports what it cannot read. The scrub [reads past the kernel's cache](scrub-never-reads-the-disk.md).

| Entry | About | Status |
|---|---|---|
| [damaged-last-batch-taken-for-torn](damaged-last-batch-taken-for-torn.md) | Damage to the log's last batch passed for a torn write | fixed |
| [log-damage-that-only-a-feed-meets](log-damage-that-only-a-feed-meets.md) | Damage in the log went unreported if only a read replica met it | fixed |
| [log-without-marks-forgets-writes](log-without-marks-forgets-writes.md) | A log without its `marks` passed for whole | fixed |
| [scrub-never-reads-the-disk](scrub-never-reads-the-disk.md) | The scrub checked the kernel's copy of the file | fixed |
| [unmarked-batch-is-lost-unnoticed](unmarked-batch-is-lost-unnoticed.md) | A disk could lose the last 250 ms of acknowledged writes unnoticed | fixed |
| [log-has-no-scrub](log-has-no-scrub.md) | The log has no scrub | fixed |
| [damaged-version-passes-for-a-later-release](damaged-version-passes-for-a-later-release.md) | A flipped bit in an identity's version made the replica exit at every start | fixed |
| [unreadable-quarantined-disk-is-deleted](unreadable-quarantined-disk-is-deleted.md) | A quarantined disk that could not be read passed for blank, and was deleted | fixed |
