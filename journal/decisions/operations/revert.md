# Undoing a bad write

**Status:** current, but [a condition in the server](unchanged-since.md) has replaced the watch for deletions.

A deletion of 124,000 keys could be undone only by restoring a backup, which lost every later write. `swapline revert` was first written in b32ac4e.

## The revert

It is a client of etcd's API, so it needs no new command in the log and no rights of its own. It walks two `RangeStream`s side by side. Pages with a limit have no bound in bytes,
and listing keys alone would need a second fetch for each that differs. The price is that it reads every value under the prefix twice, however few have changed.

Each key is a nested transaction with its own condition, so one contested key does not fail 63 others, and a try whose reply was lost can be repeated. What is shown and what
is written are two runs, so the first prints `--seen`: without it, a key that changed while the operator read the list would be overwritten unseen.

## The times of revisions

| Option | Verdict |
|---|---|
| A time in each record | Changes the format and every write. |
| A command each second that stores the time | Survives everything, but adds thousands of entries to the bucket that every request reads, or a bucket to the format. |
| A file beside the log | One more file for healing, restoring and the crash tests to know of. |
| Notes in memory, which members share | Chosen. They survive any restart but that of all members, and then the refusal says to give a revision. |

These were weighed, not built. A note is a lower bound on the revision at its time, so merging takes the highest, and a lagging member does no harm while another is current.
A time at which nobody was looking is refused, since the last note before it could be hours early.

The first version shared notes as times. Since merging takes the highest, one member with a slow clock would have shifted every answer. They are now shared as ages.

## A later deletion is a later write

The first version recreated a key if it was absent at `--seen` and absent still. That undid the work of a client which had written the key again and then deleted it on purpose,
since etcd's conditions cannot see a deletion.

| Option | Verdict |
|---|---|
| A new kind of condition | Not built. It is exact, but is a new command in the log, and compaction would have to keep deletions for it. |
| Watch for deletions since `--seen`, before the first write | Chosen. It costs memory for each key deleted since. A key that is both created and deleted during the run is still put back. |

## At size

Three voters with TLS and users, on a shared machine, one run: 124,000 deleted keys of 200 bytes were put back in 2.4 s, with the leader killed after 0.3 s. The one later write was kept.
The first version took 3.5 s for 200,000 keys of 1,000 bytes and 24.9 s for 2,000,000, in 85 MiB.
