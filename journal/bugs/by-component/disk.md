# Bugs found by crash points

**Status:** fixed.

## A directory that was used but never synced lost acknowledged writes

Case: `first start/datadir.layout/crash after`. The process died between making `replica/` and syncing
its parent. The next run saw that `replica/` existed, and synced only what it made inside. It served
writes. A later power cut took the whole directory, and the sole voter founded an empty cluster.

Fix: every start syncs each level of the layout, whether or not it exists. A name that a restart can see
is not known to be durable.

## The log removed segments on the word of an unsynced mark

Case: `sole voter/log.trim.mark/crash after`. Trimming writes the oldest needed segment to `marks`,
syncs, and removes the older ones. The process died before the sync. The next run read the mark from the
page cache, and durably removed the segments. A power cut brought back the old mark, so a segment seemed
to be missing and a healthy disk was set aside. The sole voter never served again.

Fix: `Open` writes and syncs the mark before it removes anything. It is the same mistake as the first,
and was made although `Open` already took this care with the last batch.

## A founder that crashed while giving up an older backup blocked the founding for good

Case: `founding from an older backup/rejoin.rename/crash after`, and two more. A founder with less data
than the others set its disk aside, and then wrote a blank identity that may found. After a crash between
the two, it was an empty replica with a doubted disk, which must not found. All founders waited for it.

Fix: the next disk is prepared in `next/` first, and opening the data directory completes or undoes the
replacement.

## Found by reading, with the first two in mind

A process killed between bbolt's last write and its sync leaves a commit in the page cache alone. The next
run would report it as flushed and trim the log to it. The backend now syncs the file when it opens it.
