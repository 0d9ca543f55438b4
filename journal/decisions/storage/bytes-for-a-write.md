# The bytes of a write, and a catch-up that slow syncs held back

**Status:** current.

## The problem

With `bench --writes 60000 --reads 10000 --machines 4000 --keep-alives 400`, the returning replica [did not catch up](sharing-the-disk.md). The target is 8 s, with no write failed at a healthy replica.
A temporary build counted the bytes of each disk step in each second. Unless said otherwise, five replicas had 24 cores and one disk of a virtual machine that ran nothing else. No answer was wrong.

## Bytes by source

| One replica, before the fault | MB/s | Bytes a write | Share |
|---|---|---|---|
| Records and index. The values alone are 1,430 B | 105 | 1,750 | 64% |
| The log, compressed | 47 | 780 | 29% |
| The cleaner, once compactions have begun | 10-13 | 190 | 7% |

Five replicas need 770 to 820 MB/s, and four need 610. The device's own counters agree, so nothing is hidden. Staging 2.1 GB and replaying, within 8 s, takes about 1,080 MB/s.

**The device is the bound.** While quick it took 1,200 to 1,540 MB/s. While slow it took 420 to 560, at 94 to 100% busy and 14 to 20 syncs a second, for up to 14 s on end.
That is less than the healthy replicas need alone, so no share for the swap can meet the target then. The same load met the slow speed in some runs and not in others.

| Build | Caught up, if the device was never slow for long | Otherwise: writes failed in 20 s, with no catch-up |
|---|---|---|
| afa046f7 | 6.0 s, on another machine | 40,000 |
| 3f391bd6 | 4.6 s | 179,000 |
| With growing flushes | | 362,000; 237,000 |

No write failed in the runs that caught up. One more, beside running tests, failed writes even before the fault. Compressing each record would save about 26 MB/s a replica, and leave five at 640 to 690: still over the slow speed. So it was not built.

## The window of a catch-up

After its file, a voter is sent the log with 4 MB unacknowledged, and each answer waits for up to two of its syncs. At 22 syncs a second that is 44 MiB/s in a model, half of this load. Such a voter never gains, however much bandwidth is left.
The window now widens to what the voter took in the last half second, up to 16 MB (bef65201). A slow link keeps the old one.

By itself, in turns: three replicas on six cores of a busy machine, 40,000 writes a second, and 60 ms added to each sync of the returning one.

| | Its flusher's MB/s, against the others' 65 | Caught up, within 12 s | Its memory, MB |
|---|---|---|---|
| 4 MB | About 30 | No; no; no, and falling behind | 284-291 |
| **Widening** | About 78 | 7.3 s; no; and later no; 11.0 s | 305-312 |
| And flushes that grow while syncs are slow (f958003d) | About 84, and 50 in the run that missed | No; 7.8 s; 8.1 s | 302-396 |

The last row alternated with the later two runs of the second. It was removed: a tenth more speed for over a quarter more memory. On the full load, the window's gain could not be told from the device's changes of speed.

## Tried and not kept

| Option | Result |
|---|---|
| No leeway for garbage | Caught up in 5.4 s, and in 3.1 s with staging at full speed too. But the device was quick in both swaps, and the cleaner wrote 20 to 30 MB/s |
| Leeway that rises by a sixteenth of what is flushed | 8.5 s, 13.3 s and none, against 4.6 s and none, in turns. The host kept 1 to 5 processors waiting. The last run was slow with few new blocks, so those are not the whole cause |
| `fallocate` for new log files | A sync is four requests with it or without, and two in a reused file |
| Removing the staging pacer | It paused for 0.14 s at most in any run here, so nothing would be gained. On a model of a volume with a rate limit, 2 GB meet 92 long stalls with the governor alone, and 4 with the pacer |
| Not letting missed events go before the file (6c5a61ad) | Landed, and taken back: see below |

| 250,000 machines | The file gives way | Catch-up, s | Watchers current, s | Held |
|---|---|---|---|---|
| Proxied | Yes | 3.1; 2.8 | 0.85; 0.87 | Both |
| | No | 2.0; 2.1 | 0.87; 0.85 | Both |
| Kubernetes, a machine's later runs | Yes | 4.4 | 1.03 | Yes |
| | No | 2.4; 3.0 | 1.02; 1.15 | Both |
| Kubernetes, a machine's first run | Yes | 7.6 | 1.06 | Yes |
| | No | 4.0; 6.5 | 1.38; 1.63 | The second had a watch delay p99 of 1.15 s |

These are few runs, and the Kubernetes ones differ in the other options too. But watch delay is that fleet's thinnest margin, so the second or two is paid.
Its write p99 after the return was 29 to 76 ms in all six. It needs 350 MB/s with one replica away, and met no long slow spell. One run of the direct fleet was not held even before its fault, with five processors kept waiting.

## Peak puts

Three voters on nine cores were offered 170,000 puts a second, evenly over a million keys, with the generator changed to values of 128 to 384 B. They answered 157,000, 153,000 and 160,000, and refused the rest.
A put cost 49 to 52 µs in all, on 8.0 busy cores, with the disk under 35% busy. So the bound is CPU, at about 177,000.

The leader's profile, from a busier machine, has no peak: applying 22%, proposing and answering 15%, looking ahead 13%, reading requests 11%, building trees 8%, the log 5% and the collector 5%. Nothing was changed for it.

## Wrong guesses

- **That garbage was the bytes to cut.** The cleaner writes 7% of them, and less garbage means more.
- **That the governor had made giving way needless.** The first five fleet runs without it agreed. The sixth, on a fresh machine, did not.
