# Storage

The storage file, the raft log and the disk that they share.

| Entry | About | Status |
|---|---|---|
| [extents](extents.md) | Replacing bbolt with a tree that writes each megabyte once. The entries on deferring, sparing and pacing describe the engine that it replaced | current |
| [lookups](lookups.md) | A hash index for each cached page, and a cache that follows the load | current |
| [parallel-flush](parallel-flush.md) | Cleaning beside the flusher, and trading room in the file for bytes written | current |
| [deferring-scattered-changes](deferring-scattered-changes.md) | Writing a third of the index's pages, and the flush period | replaced |
| [file-layout](file-layout.md) | Two layouts of keys and history, with the index in the file | current |
| [sparing-sparse-leaves](sparing-sparse-leaves.md) | Compaction leaves garbage whose removal frees no page: half the disk writes, for a longer transfer | replaced |
| [pacing-the-sweep](pacing-the-sweep.md) | Spreading compaction's scattered writes, a disk that stalls on them, and files that grew with each restart | replaced |
| [pins-and-cold-files](pins-and-cold-files.md) | Bounding long readers, and surviving a file that is not in memory | replaced in part |
| [believing-damage](believing-damage.md) | Lost writes, failed syncs and I/O errors: checking a file before it is used, and a scrub that adds up | replaced in part |
| [raft-log](raft-log.md) | Why the log is our own, cheap syncs, and telling a torn tail from damage | current |
| [reusing-the-log](reusing-the-log.md) | Log files that are used again, `O_DIRECT`, and a start from summaries | current |
| [one-sync](one-sync.md) | Why one sync for a batch loses no write, what paces batches, and raft's lock | replaced in part |
| [sharing-the-disk](sharing-the-disk.md) | What syncs wait for in a swap; packed frames, and large writes that keep the queue short | current |
| [bytes-for-a-write](bytes-for-a-write.md) | What bounds 60,000 writes a second through a swap, and peak puts; a wider window for catching up | current |
| [history-and-quota](history-and-quota.md) | Giving up the oldest history by the file's growth | current |
| [a-volume-for-each-replica](a-volume-for-each-replica.md) | A volume for each replica, and a log that gives way | current |
| [brief-records](brief-records.md) | A heap for brief records, and room for garbage | current |
| [stacked-buffers](stacked-buffers.md) | Stacks of buffers, and short manifests | current |
| [what-the-mark-costs](what-the-mark-costs.md) | What the mark's sync costs, and what else the log does | current |
| [writing-a-value-once](writing-a-value-once.md) | Writing a large value once | current |
| [letting-the-file-lag](letting-the-file-lag.md) | What the slow mode is, and a file that waits in memory while the logs need the disk | current |
