# Catching up from the log without holding up the leader

**Status:** current.

## The problem

Raft asks its storage for entries while it holds its lock. For each acknowledgement from a follower that was far behind,
the leader read and encoded up to 8 MB there, and queued it on the link that also carries heartbeats and the answers to
polls. A follower whose applier trailed its log read 4 MB at a time under its own lock.

## Options

| Option | Verdict |
|---|---|
| A cache that reads ahead for raft | Takes the disk out of the lock, but leaves the encoding in it and the bytes on the link |
| Entries without data, filled in by the sender | Raft's window counts their bytes, so it would bound nothing |
| The follower pulls committed entries from another follower | Spares the leader altogether, but uncommitted entries still need a way, and it is a new protocol |
| **A refill beside raft** | Chosen (`c315c0d`), and the only one built |

I had believed that raft's storage has no way to say "later". It has one in effect: given no entries, raft sends an
empty append, as it does when a window is full. And raft does not mind who sent the entries that a follower
acknowledges. So a goroutine reads the log and sends ordinary appends on a second connection, and raft's progress
follows the acknowledgements. An older version understands both. Returning no entries goes against the storage
interface's comment, so the tests of the refill must pass after any upgrade of raft.

- The refill has to carry on into the entries that are in memory. If it stopped at their edge, the edge would have moved
  on by the time that the acknowledgement came, and raft would never take over.
- Uncommitted entries no longer count against the 4 MB in memory, or a flood would push out the very entries that every
  follower is about to need.
- The applier cannot be told "later": raft would offer it nothing, for ever. It reads ahead before it reports a batch
  done. The first entry of a backlog is still read under the lock, which is one read of at most about 160 KB besides
  that entry.
- A node that campaigns while its applier is far behind still scans that backlog under the lock. It has no leader then.

## Measured

Three replicas and the client on six cores of a busy shared machine. One follower is paused for 300,000 puts of 1 KB,
the leader's log is dropped from the page cache, and the follower is resumed. One client reads and one writes in a loop
until it has applied everything. Times are p99 / longest in ms.

| | Reads at the leader | Reads at that follower | Writes | Caught up |
|---|---|---|---|---|
| Before | 134 / 156 | 141 / 158 | 155 / 155 | 3.1 s |
| Before, on all cores, two runs | 50 / 76, 50 / 79 | 54 / 75, 48 / 80 | 46 / 64, 59 / 72 | 2.9, 3.1 s |
| With the refill, two runs | 9 / 15, 9 / 30 | 15 / 24, 17 / 45 | 66 / 79, 31 / 42 | 3.4, 3.2 s |

The applier sets the pace in all of them. Writes still wait, presumably for the one disk that all three logs share.
A third run, with both followers still on `80e89cc`, gave 7 / 12, 12 / 32 and 44 / 68 ms, and equal hashes at the end.
