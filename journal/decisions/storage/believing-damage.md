# Never believing damage

**Status:** replaced in part by [the extent engine](extents.md).

Four faults had one cause: the replica took what it read for what the disk held. They were mended on the bbolt engine, in `a294996`.
The extent engine (`aa7181d`) then put checksums in parents and dropped the map, which ended the wait for the check, the digest and the
limit on address space. The rest still holds.

## A lost write

A disk acknowledges a write and keeps the old page. With one 16 KiB page of the leader's index put back a version, it gave stale
linearizable reads, and acknowledged a guarded put that the others never applied. Each entry has a checksum, but an old leaf's
are all right. Only the header's digest, the sum of every checksum, exposes it. The start-up check added that up while the
replica already served, and the scrub never did.

**At a start**

| Option | Outcome |
|---|---|
| Serve during the check, as before | Wrong answers until it ends. Worse, a comparison applied to the old page makes the replica diverge |
| Check before opening any port | Simple, but a rolling restart takes a voter away for a minute, and a common start stops elections too |
| Vote, append and forward, but neither answer nor apply | Chosen. To the read path and the leader it is one more lagging replica |
| A checksum of each child in its parent | Needs no wait, and closes the hole on a running replica. bbolt's pages have no room for it |

"Checked" is a property of the file. A received file has it before it is installed, so an install ends the wait. The applier
already waits for room in the overlay, and an unchecked file simply has none. The check is the flusher's first job, so nothing is
written either. It used to run on one core at the lowest rank; now that a start waits for it, it gets up to four.

That costs a restart its quick return. A warm 1.15 GB file took 0.24 to 0.45 s in 26 restarts under load, on seven cores shared
by three replicas and their clients. Before, a 7.9 GB follower served after 0.2 s. A cold file takes what the disk needs, which works
out at about 65 s for 8 GB at 125 MiB/s; we did not time that.

**On a running replica** the scrub must add up a file that changes every second, over an hour.

| Option | Outcome |
|---|---|
| Pin one commit for a pass | No page is reused for an hour. The audit's much shorter pin grew a file by 1.4 GB |
| Pin one and read it at full speed | A burst of 8 GB every hour, and still the pin |
| Keep the sum of the entries before the scrub's position, and have each commit correct it | Chosen. A commit already looks up each old checksum for the digest, so this adds a comparison for each change |

The scrub's steps moved onto the flusher, so that the position and the commits need no lock. A lost write stays visible after
the page is rewritten: a commit subtracts the checksum that it finds, so the gap between the entries and the digest never closes.
It is found within two passes. **Until then it is believed,** which only checksums in parents can mend.

## A failed sync

After a failed sync Linux keeps the page in its cache, marked clean. The restarted server read its newest meta page from there,
synced, which wrote nothing, and reused the pages of the commit before. A power cut then left two meta pages that both
named overwritten pages. The log already wrote its last batch again at a start. Now the storage file's two meta pages are too.

Our simulated disk could not show this: a sync after a failed one saved everything, and bbolt's writes were invisible to it. It now
keeps each page that a failed sync dropped until that page is written again, and knows the root of a bbolt commit.

| Without the rewrite | Result |
|---|---|
| `TestFailedSyncThenRestartThenPowerCutLosesNothing`, a sole voter | The file was destroyed in 5 runs of 5 |
| `torture --faults failed-sync`, three voters | No client saw anything wrong in 4 runs. All 4 failed on the new check of member IDs |

The second row is why torture now fails on a new member ID that it did not cause. Healing had hidden the loss of a whole file.

We read the other things that a start trusts, and found no second case. The identity, the marks and each segment get their names
only after their own sync has succeeded. A staged file or a copy whose sync fails is deleted. Each start syncs every
directory again, and rewrites the trim mark before it acts on it. The whole crash-point suite passes on the stricter disk.

## An I/O error

A fault in the map counted as damage, so one passing error on shared storage could make every voter set its disk aside. Now the
replica exits, as for any other failed read, unless the file proves to be cut short. We considered calling an error damage once it
has lasted some seconds, which would heal a bad sector without an operator. But an outage lasts too, and strikes all at once.
So a replica on a bad sector now exits at each start until its directory is emptied.

## Starting, and then never swapping

Each file was mapped at eight times the quota, so under `ulimit -v` of 200 GiB there was room for one. A map now takes at most a
quarter of the limit, and a start is refused if that is under twice the quota. With the default quota, that is a limit under which the first release could not start either.

`sync_file_range`, `statfs` and `statx` only pace writes, refuse early and add a birth time, so their absence is no error.
`mincore` is worse: systemd's `@system-service` filter kills the caller, so it cannot even be tried. A read with `RWF_NOWAIT`
replaces it, at 2.3 to 2.6 µs for a 16 KiB page against 0.8. A warm file is probed once in 64 pages. On a file system without that
flag, cold pages are not noticed ahead of their faults.

## Torture's new faults

`lost-write` needs only files. On bbolt it struck only a stopped replica, since a running one was known to believe it. It put back
the blocks that started most like their new contents, to get past the cheap checks. Of 86 such faults, 56 made the replica set its disk
aside, and only 2 needed the digest for that. So the scenario tests build that case by hand.

On the extent engine it takes any blocks, and strikes a running replica two times in three. In 8 runs with 115 lost writes and 40 `damage` faults,
disks were set aside 126 times and no answer was wrong.

`slow-disks`, `hung-disk` and `failed-sync` need the build with crash points, whose `swapline torture` now simulates every disk.

## What the runs found

One of the first 77 runs failed, and not for a disk. A read replica started while `slow-link` gave its upstream a
round trip of 485 ms. With no earlier measurement it took that for distance, stretched its limits, and refused reads after 610 ms.

| Option | Outcome |
|---|---|
| Excuse such reads in the checker | The first release kept the limit there |
| Never pass the limit with the default election timeout | A distant read replica would never serve without a setting |
| Pass it only once the distance has lasted 16 s, always | A distant cluster would refuse reads for 16 s after some changes of leader |
| The same, but at once if the election timeout is 2 s or more | Chosen. A distant read replica with default settings serves 16 s later after a start |

Two later runs failed on the check of member IDs, which was wrong for read replicas; see [test-changes](../../reviews/test-changes.md#damaged-disks).
No run gave a wrong answer or lost a write. In 8 runs with 169 hung disks and 61 failed syncs, writes never stopped for 2.5 s while a majority was sound.
