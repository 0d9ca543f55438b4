# Counting space

**What these bugs share.** The quota and the cleaner acted on a count of bytes that left something out: buffered changes, pinned states, holes, or history that was yet to be swept.

**What answers them today.** The quota [gives up the oldest history](../../decisions/storage/history-and-quota.md) and [drains its buffers](overwriting-keys-raises-space-alarm.md) before it raises the alarm. The cleaner [counts a merge only once it is synced](cleaner-takes-late-enospc-for-its-own.md).

| Entry | About | Status |
|---|---|---|
| [cleaner-on-a-crowded-disk](cleaner-on-a-crowded-disk.md) | On a crowded disk the cleaner could take the last room, and a failed defragmentation went on | fixed |
| [cleaner-takes-late-enospc-for-its-own](cleaner-takes-late-enospc-for-its-own.md) | The cleaner committed a write that a full disk had dropped | fixed |
| [defrag-leaves-a-purged-value](defrag-leaves-a-purged-value.md) | A defragmentation could report success and leave a compacted value | fixed |
| [erased-value-outlasts-the-logs-limit](erased-value-outlasts-the-logs-limit.md) | An erased value stayed in the log far past the limit | open in part |
| [erased-value-stays-after-a-backup-ends](erased-value-stays-after-a-backup-ends.md) | A value that was erased during a backup stayed in the file after the backup | fixed |
| [file-does-not-shrink-behind-large-value](file-does-not-shrink-behind-large-value.md) | A large value at the end kept the file from shrinking | fixed |
| [long-keys-overrun-the-quota](long-keys-overrun-the-quota.md) | Writes ran far past a small quota before the alarm | fixed |
| [overwriting-keys-raises-space-alarm](overwriting-keys-raises-space-alarm.md) | Overwrites of the same size raised the space alarm | fixed |
| [quota-counts-while-a-cold-file-fills](quota-counts-while-a-cold-file-fills.md) | The quota counted history while a cold file filled | fixed |
| [quota-rule-loses-retention-after-a-restart](quota-rule-loses-retention-after-a-restart.md) | A quota by the manual's rule does not keep the whole retention | fixed |
| [space-alarm-stays-after-deleting-everything](space-alarm-stays-after-deleting-everything.md) | Deleting under the space alarm raised the bytes in use | fixed |
| [space-alarm-stays-on-an-empty-store](space-alarm-stays-on-an-empty-store.md) | The space alarm stayed after every key was deleted | fixed |
| [file-once-did-not-shrink-in-time](file-once-did-not-shrink-in-time.md) | A file once did not shrink within 30 s | fixed |
| [partial-replica-outgrows-the-quota](partial-replica-outgrows-the-quota.md) | A partial replica's file ignored the quota, and filled its disk | fixed |
| [old-digests-raise-the-space-alarm](old-digests-raise-the-space-alarm.md) | Digests of compacted history raised the space alarm | fixed |
| [reply-table-raises-the-space-alarm-for-good](reply-table-raises-the-space-alarm-for-good.md) | The table of replies raised the space alarm, and it stayed on an empty store | fixed |
| [a-stored-byte-stands-for-thousands](a-stored-byte-stands-for-thousands.md) | A stored byte could stand for a thousand | fixed |
| [a-long-list-loses-its-state](a-long-list-loses-its-state.md) | A list of over half an hour failed after a compaction | fixed |
| [full-file-forgets-its-newest-replies](full-file-forgets-its-newest-replies.md) | A full file forgot even its newest replies | fixed in part |
| [short-entries-make-a-long-replay](short-entries-make-a-long-replay.md) | Short entries that write much made a long replay | fixed |
