# Going back

## The export

An operator could not leave Swapline without losing revisions, nor return to the first release once the cluster's version was raised. One format serves both,
since the first release imports etcd's snapshots. Writing format 2 would have served only the second, and kept its writer alive.

The file has a term and no storage version, which is how etcd knows the layout of 3.5. Records are already in order of revision, so bbolt only appends, in transactions of 8 MiB.
The sweep may be behind the floor, so the export leaves out what compaction would: etcd takes the floor as finished, and would keep those records until its next compaction.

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

## At size

One replica with its files in memory, on six cores of a shared machine, with values of 1,000 random bytes. One run each. The revert recreates every key, and the revision that
it goes back to was compacted 2 s after it began. It finished all the same, from the streams that it had open.

| Keys | Export | Its peak memory | Revert | Its peak memory |
|---|---|---|---|---|
| 200,000 | 275 MB in 2.0 s | 69 MiB | 3.5 s | 85 MiB |
| 2,000,000 | 2,753 MB in 19.4 s | 94 MiB | 24.9 s | 83 MiB |

The export's growth is probably the file's cache of pages, which stops at 64 MiB. Only etcd 3.7 and the first release have been run on an export.
