# Letting the file lag while the disk is short

**Status:** current. It changes no format.

## The problem

With encrypted values, the Kubernetes fleet at 250,000 machines and large objects at 100,000 failed whenever the shared disk was in [its slow mode](sharing-the-disk.md). Write p99 was then seconds, against a gate of 250 ms.
A temporary build counted each second's bytes and syncs by disk step, and the waits of writes by cause. Runs are at full size, on a virtual machine that ran nothing else, unless they say otherwise.

## Every byte

| For one write, on one replica, in the steady stretch | Kubernetes, 6 GB | Large objects |
|---|---|---|
| The log's frames, once [packed](#packing-the-keys-around-encrypted-values) | 1,020-1,033 | 5,150 |
| Its pages that are written again, its mark and its summaries | 25-45 | 100-180 |
| Records | 986-1,009 | 4,900-5,030 |
| Leaves, branches and manifests | 190-198 | 330-350 |
| The cleaner | 23-26 | 40-49 |
| The device's own count | **2,249-2,313** | 10,450-10,850 |

Those are three runs of each. A wave has larger values than the mean, and falls in the stretch. The parts add up, so the file system hides nothing: this ext4 has no journal.
A swap adds the staged file of 6 to 11 GB. The logs that are held for it go into new files, whose syncs are four requests and not two.

## What brings on the slow mode

| Direct writes, in turn, on a fresh machine | MB/s |
|---|---|
| The first 8 GB of a new file | 2,100-2,700 |
| The next 6 GB | 500-560 |
| The next 9 GB | 2,000-2,500 |
| One GB, five times over | 2,400-2,700 |
| Over the oldest 15 GB | 510-580 |
| 7 GB of new blocks, after 8 s of rest | 2,000-2,300 |

In the slow mode, on another machine, every eighth write of 256 KB took 3 ms and the others 0.35. So the price is for each 2 MB that has not been written lately, whether the block is new or not.
That fits a host whose cache is full, and which must free memory for each. Spells lasted 6 to 30 s. The benchmark's own history, 25 GB at full speed, often leaves one running, and the staged file often starts one.

## Why writes failed

Not for want of bandwidth: the logs need 200 to 270 MB/s, and the slow disk has 420 to 560. They failed for the queue.
Each flusher insisted on 100 MiB/s, and grew its pieces until it had that, and so did staging. Those claims are more than the logs leave, so the queue grew until the logs gave way.
A sync of the log then took 50 ms and its mark 40, and a commit 130 to 290. The write window holds about 10,000 entries, so it let through less than the load, and the rest piled up.

## What was built

Nobody waits for the file's syncs. So under a heavy load, a flush leaves its writes in the kernel's memory, where readers need them anyway, and a goroutine sends them in pieces that claim nothing.
If they are not sent by the time of the next flush, this one ends as a **draft**, which the engine had already for huge commands. The log is trimmed only to the last commit, so a crash replays the rest.

| Detail | Why |
|---|---|
| The sender rests six times as long as a piece has waited, if that was over 4 ms | Even the smallest pieces of four flushers make a queue |
| At most 4 GiB from one commit to the next, an eighth of the memory and a quarter of the free disk | That bounds the log, the file's growth and a restart's replay |
| The backlog may be only as long as what is left of that | A sync sends all of a file's dirty pages, so a commit needs an empty backlog. A fixed bound would stop the applier for the whole of it |
| The sender's claim returns over the last quarter of that | With a claim that rose from the start, the queue was back within seconds |
| The cleaner sits a lag out, and gets leeway for it | Nothing that it frees could be reused, and its own sync would queue the whole backlog |
| No lag begins in a defragmentation, or while the cleaner is far behind | Under a lasting overload the file behaves as before |

Four logs, four flushers and a staging, as goroutines with the real code for pieces, on a disk in its slow mode. One second each, in turns, on a busy machine:

| The sender's rest | The flushers, MB/s | Staging | A log's sync, ms | Its mark |
|---|---|---|---|---|
| None | 185-330 | 94-121 | 24-50 | 17-32 |
| **Six times the wait** | 88-116 | 159-180 | 10-12 | 7-8 |
| Fifteen times | 54-64 | 188-223 | 9-10 | 6-7 |

**The first form had no rests, and failed.** Its claim also rose from the first byte. In three runs of each fleet, none was held: syncs took 25 to 60 ms in the slow spells, and the backlog stayed under 110 MB in the Kubernetes fleet.
Write p99 after the return was 1.6 s, 2.6 s and, with no long spell, 152 ms. With large objects it was 2.9 to 3.7 s. Doubling the least rate of staging, in one run of each, did not help.

**With rests** (c51ccbc1), through a swap. Two figures are the steady one and the one from the return on. No answer was wrong, and no run was held.

| Fleet | Slow spells | Write p99, ms | Catch-up, s | What failed |
|---|---|---|---|---|
| Kubernetes, 250,000 | Most of the run; the host took processors too | 385; 639 | 33.3 | Both, and read p99 at 57 ms |
| | Steady, and in the replay | 104; 92 | 8.7 | Only watch delay, at 1.08 s |
| | Two in the transfer | 40; 352 | 18.7 | Write p99, in the seconds in which a spell began |
| Large objects, 100,000 | From the start | 1,470; 516 | 11.3 | Writes, reads and watches |
| | From the start | 1,440; 401 | 5.3 | Writes and watches |

Inside a spell, syncs now took 7 to 11 ms and commits 25 to 40, while the backlog grew to 1.2 GB. What was left came at the edges:

- **A file has to earn leeway before it may lag,** which takes 5 s after a start or a swap. Large objects' syncs took 54 ms until then.
- **A spell begins at once,** and probably meets pieces that have grown to 2 MiB.
- **The [gate for floods](../load/a-load-is-no-flood.md) prolongs a spike.** Each time that writes had waited 200 ms for the window, it then delayed 17,000 to 45,000 more. Nothing was changed for that.

**A try at the first two was not kept.** It let any flush of over 8 MB begin a lag, and held a sender that claims nothing to 512 KiB. The host took so many processors that its runs show no gain:

| Fleet | Seconds that processors waited for the host | Write p99, ms | Catch-up, s | Held |
|---|---|---|---|---|
| Kubernetes, 250,000 | 1,609 | 246; 5,110 | 96 | No |
| | 546 | 508; 2,750 | 35 | No |
| | 31 | 68; 705 | 27 | No: only write p99 |
| Kubernetes, 200,000 | 33 | 86; 74 | 5.7 | Yes |
| Large objects, 100,000 | 149 | 754; 3,800 | Not in 100 s | No |

In the five runs before these, that wait was 1 to 21 s. These runs had no counters, so the last one's cause is not known. By arithmetic, a spell of over 30 s outlasts the limit with large objects, and only writing a value once would help then.

**The price** is paid only after a spell. A restart then has up to 4 GiB more log to replay, and the disk holds that log and as much more file.
And the kernel writes out pages that have been dirty for 30 s, all at once, unless `vm.dirty_expire_centisecs` is raised. That ends a longer lag with a burst. These machines have 600 s, so it was not measured.

## Packing the keys around encrypted values

A frame of the log was packed only if that saved an eighth. Of the fleet's entries, S2 saves a tenth: 1,069 B become 961, for 0.5 µs. It finds the key's three copies, the user's name and the stamp, and the benchmark's own 48 B of text in each value.
The bound is now a sixteenth. A command that names its key once would save less, and need a new kind.

## Not built

| Option | What stands in the way |
|---|---|
| [Writing a value once](writing-a-value-once.md) | It is the only way to 1,600 B, since the two copies are 2,000. Every form of it makes the log and the file depend on each other, which salvage, the swap and trimming all assume that they do not |
| Not writing records that die young | A minute of history keeps even a heartbeat for 80 s. The log would have to hold as long, at every restart |
| An ordered queue of writes and syncs in the process's own memory | Commits could go on, and the kernel would send nothing by itself. But it would take gigabytes of heap beside the same bytes in the cache, and every read would have to look there |
| I/O priorities | Only some schedulers heed them, and cloud volumes mostly have none |
| A copy of a small batch in place of [the mark](what-the-mark-costs.md) | A start would have to mend the log from the copy, and disk-5 says that such a disk is given up. That is a new format and a new promise, for 0.1 ms over the target |

## Tests

`PretendHeavy` gives a light load brief records, short manifests and two drafts before each commit. Two seeds in three of the simulator use it, and half of the crash points.
With the log trimmed as far as a draft, two of the sole voter's crash points fail. The simulator did not find that in its first eleven seeds.
Of 80 fresh seeds, 78 passed and none gave a wrong answer. The other two did not recover after `accept` and `revert-majority`, and were not traced. About 2% of seeds failed so before.

## Wrong guesses

- **That giving up the least rate was enough.** A model of the queue agreed, but it had no logs.
- **That the slow mode was the host's limit on dirty pages,** which would show as pauses of 10 ms or more.
