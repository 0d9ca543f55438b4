# Long pins, and files that are not in memory

**Status:** replaced in part by [the extent engine](extents.md).

## Pins

While a commit is pinned bbolt cannot reuse pages that it has taken from the end of the file, so the file grows by nearly
every byte written: 1.4 to 3.5 GB a minute in the early research. A backup client that stops reading does that for ever.

A reader holds bytes of the map, so its transaction cannot be closed under it. Two mechanisms follow from that:

- A view expires. Its reads fail, and `Expired` wakes whoever waits on a client, who then releases it.
- A checkpoint copies each piece out, and holds the file only between its own calls. It lets go by itself, even while
  its writer is blocked.

The limits are 30 minutes, and growth by 2 GiB or the file's own size. They are generous because an expired send means a
second transfer. The applier's batch never expires. The scrub and defragmentation need no long pin: they take a step at a
time, each on the newest commit.

Free pages are what lets a file take writes under a pin without growing. So `Fragmented` asks for a defragmentation only
when free space exceeds the bytes in use by 256 MiB. Pages that a pin holds [no longer count](../../bugs/by-component/backend.md#found-with-the-large-file) as free.

A stalled scan also keeps its view's overlays, some megabytes each, and free pages can hide it from the growth limit. So
while more than 16 commits are pinned, those a minute old expire, unless a checkpoint uses them.

## Cold files

A goroutine in a page fault keeps its scheduler slot. In the early research a cold file made timers 9 to 20 s late.

| Option | Verdict |
|---|---|
| Read the whole file before serving | Start-up grows with the file, and it does nothing when memory is short later |
| Always limit the readers inside the map | Hot reads queue behind cold ones |
| Check pages with `mincore`, and fetch missing ones by a system call | Chosen |

A warm file has one page access in 64 checked. After a miss all are checked, for 2 s. At start the file is also read once
in order, in the background, as part of its verification.

Measured with three replicas on three 8-core VMs, a 1.5 GB file and 3,000 connections, one run each.

**A swap with little memory.** The receiver's machine was filled with other memory until 1.25 times the file was left
for the replica's heap and all page cache. The load was a fifth of Tidewater's rates.

| | Catch-up | Verify | Longest read | Late-read seconds |
|---|---|---|---|---|
| Plenty of memory (another replica had only just installed) | 5.2 s | 0.19 s | 116 ms | 0.071 |
| 1.25 times the file | 3.5 s | 0.43 s | 90 ms | 0.029 |
| The same, disk held to 200 MiB/s and 6,000 operations/s | 6.8 s | 0.18 s | 93 ms | 0.020 |

Both runs with little memory passed every gate. A collapse was expected. Presumably the kernel evicts the old file,
which is hardly read while linearizable reads are forwarded.

**A cold restart** on that slow disk, with every client bound to the one replica, at a tenth of the rates. The process
never froze: its slowest `/livez` took 110 ms. But reads queued for the disk while peers had the answers in memory. Now
`DiskBound` says so, and linearizable reads are forwarded meanwhile.

| | Serving after | Longest read attempt | Late-read seconds |
|---|---|---|---|
| Cold, reading locally (memory still short) | 0.5 s | 1.38 s | 1.65 |
| Cold, treated as behind | 6.6 s | 1.00 s | 1.18 |
| Cold, forwarding (3c40346) | 0.55 s | 0.58 s | 0.67 |
| Warm, for comparison | 0.1 s | 0.42 s | 0.51 |

The second row is the first attempt: it delayed the replica's report of having caught up, and fell back to the cold file
after one slow peer. Most of what remains is there when warm too, as 3,000 clients reconnect at once. Serializable reads
are never forwarded, and still waited for the disk.

Since `a4a84f5` a one-key read of either kind that has waited 300 ms is refused while the file is disk-bound, and not looked up. That
has not been timed on a slow disk. On a fast one (three replicas on four cores of a busy machine, a 680 MB file dropped from the
cache, one run each) the longest read of a restart was 122 ms, and 106 ms before. On a slow disk it [later proved too little](../failover/the-first-seconds.md#slow-reads-on-a-cold-file).

## 20,000 reads in flight

No valid figure came of this. On 8-core VMs the load generator was the limit. On the shared machine, at a load of 45 to
130, three runs with scans of 50,000 keys gave no wrong answer in 33 million, but reads took over 500 ms, in two of the
runs before the swap as well. The swapping replica's anonymous memory rose from 354 to 533 MB in the calmest run. A
transfer's buffers are under 1 MB and reads of the backend allocate nothing, so forwarded reads are the suspect; no heap
profile was taken. [crowds-of-readers.md](../reads/crowds-of-readers.md) takes it from there.
