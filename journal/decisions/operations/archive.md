# Continuous backup: log entries in closed files, with no index

**Status:** current.

Hourly backups at 6,000 writes a second can lose 21 million writes. [docs/operate/archive.md](../../../docs/operate/backup.md#continuous-backup) has the result.
The sections up to "Measured" describe the first version, in b32ac4e.

## Choices

Only the first of each was built. The reasons are arithmetic unless a run is named.

| Question | Chosen | Against |
|---|---|---|
| What to keep | Log entries, replayed by the ordinary applier | Watch events have no leases, users, roles or quotas, and compaction can overtake them. Entries tie an archive to the command format, which the log does already. |
| What says which files exist | Their names | A manifest changes, so a copy made by `rsync` at any moment could disagree with it, and it adds a commit point to every crash test. The price: a copy that lacks only its newest files looks whole. |
| When a file closes | Every 2 s | Appending to one file is not safe to copy. This makes 41,000 files a day, listed once a minute. |
| Time | The archiver notes a point every 100 ms, by its own clock | Entries carry no time, and adding one would be a new kind of every command. A point is read after its state, so a restore to a time never has a later write. It can be early by the replica's lag. |
| Compression | None | The feed's packer takes a sixth of a core for 24 MB/s, so 6% of a core at this load, which is the whole allowance. |
| When to take a base | When the changes equal the store | That bounds a replay by the store's size and the archive by twice its writes. |
| Which files are its own | Those with the directory's random ID in their names | Going by the pattern alone would prune files copied in from another archive. |

## A crash nearly always made a gap, on paper

A read replica syncs its log twice a second, and resets it at a start if its storage file is ahead. The archive is up to 2 s behind, so the entries between would be gone, and each crash
would cost a gap and an 8 GB base. Syncing the log before each flush would slow every read replica. Instead the archiver opens a second feed from any replica whose log reaches back.
That also covers a wiped data directory, and a swap for which some other replica still has the entries.

## One entry, several revisions

The expiry of six leases is one entry and six revisions, and the store never stood between them. A replay finds that out only by applying the entry, and a batch that has spilled cannot be taken back.
So the restore starts again and stops before that entry. It takes twice as long, in a case that is rare.

## What the power cuts found

140 cases strike each disk step in five ways. No file was ever damaged, but two things were wrong.

- **A base was named before the changes that lead to it.** For up to 2 s, and after a crash until the replica returned, the directory showed a gap that was none. A base now waits for them.
- **A new archive reported a lag of a second or two while it held nothing,** since the lag counted from the start. The test trusts the metric, and cut the power on its word. It is now infinite until known.

Reading the code found a third: pruning waited for the first new file, so a disk that was full at a start stayed full.

## Which cluster is the newest

Files were ordered by their times. If the old cluster's were dated in the future, a restore with no target took that cluster, and the archiver, finding no base of its own cluster at the end, wrote one at every review.

| Option | Against |
|---|---|
| Never date a file before the last | A restore to a time, and pruning, would fail until the clock had caught up |
| Go by revisions | A restore may keep the revision |
| Count the changes of cluster in each name (chosen) | A new directory counts from zero, and may be copied to the same place. So eras are compared only under one ID, and otherwise the times decide |

## Measured

The machine was shared, at a load average of 30 to 55, and each run had six cores for servers and load together.

**Restore.** The archive had an 8.43 GB base and 3.3 million writes with their keep-alives, 13 GB in 188 files. That is nine and a quarter minutes of the full load, played at three times its rate
to one voter, which refused 7% of it. With the archive dropped from the page cache, one restore to the same disk took **64 s**, and 103 s of CPU: about 20 s to read and check the files, 5 s to copy the base, 27 s to replay
and 10 s to hash the 11 GB result. The goal is two minutes, so nothing was tuned.

**Lag.** During that load, 278 readings of the metric had a median of 1.1 s and a maximum of 4.2 s. The base took 24 s to write, before the load.

**Cost.** Two read replicas followed one voter at the same time, one of them archiving, with 6,000 writes and 18,000 reads a second over the three. CPU seconds in 12 s, with the roles swapped in the middle run:

| Archiving | Plain |
|---|---|
| 11.67 | 11.78 |
| 11.07 | 11.07 |
| 9.42 | 9.41 |

That is within 1%, with no base written in the window. A base of 8 GB every 15 minutes keeps one goroutine busy for 24 s, which is at most 2.7% of a core. Its effect on that replica's latency was not measured.

A first attempt alternated runs with three voters and 30,000 reads a second. It overloaded the six cores with or without the archive (medians of 0.4 to 2.8 s), and the replica's CPU varied from 5.4 to 8.6 s.
Its share of the voters' CPU was 0.276, 0.292 and 0.280 without, and 0.280, 0.297 and 0.282 with.

Without `--archive`, the only new work is a nil check twice a second.

## One history

The first version resumed by cluster and index alone, so after a rollback it joined two histories. Each file now starts with the epochs and digest that its entries follow, and `epoch.Compare` is asked in three places:

| Who compares | With | At a difference |
|---|---|---|
| The recorder, after each piece | Its replica's history. That has caught up once, so an archive that is ahead has forked too | A new era |
| An upstream that is asked for older entries | Its own | It declines, which also ends the era |
| A restore, at each file | The state so far | The file is not used |

The third is needed because the archive's disk can be reverted with the voters', and both versions copied to one place. A gap now ends an era too, so there is one kind of break.

## A copy that lacks its newest files

| Option | Verdict |
|---|---|
| A manifest of all files | Not built. It is rewritten every 2 s, and has 41,000 lines. |
| A head that names the newest file | Chosen. It exposes a copy that was cut short, if it is copied first. |
| Tell a copy from the original by its inode | Not built. A picture of the volume passes, and every sound copy fails. |

No file can expose a copy that was whole an hour ago. So a restore with no `--until` also needs a head from the last minute, and otherwise names the point to give.
At first the head was written only after a read round had confirmed the file. That left out the last file of a cluster that had just died, which is the one that matters most.

## Jobs

A restore finishes a job that is under way. So a base taken during a large deletion, and restored to the revision before that, gave the store after it: 1002 for 1001 in the test.
The replay now finishes the job itself. If that passes the wanted revision, it starts again and stops before the job's entry, on an older base if need be.

## Measured again

Three voters and a read replica, with two cores each and one shared disk, took 40,000 writes and 50,000 keep-alives a second for 10 s. The runs are in order.

| Read replica | Write p50; p99, ms | Its cores | Longest lag |
|---|---|---|---|
| Plain (the load generator ran late) | 16.4; 113 | 0.60 | |
| Archiving | 6.9; 38 | 0.80 | 1.5 s |
| Archiving | 7.2; 39 | 0.69 | 1.5 s |
| Plain | 6.8; 43 | 0.64 | |
| Plain | 8.1; 47 | 0.65 | |
| Archiving, with bases of 229 and 405 MB | 12.5; 58 | 0.77 | 1.5 s |

Between bases, the voters' latency is within the noise. The one run with bases was slower, probably because they shared the voters' disk. The second run's archive, 636 MB with 580,000 revisions, was restored in 4.2 s.
No store of many gigabytes has been tried with this version.
