# What limits a transfer

## The problem

Under the full load a 6.7 GB file took 9.2 s, and neither the pacer nor a deeper queue changed that. A swap added 7-27% to anonymous memory. The file grew by 394 MB a minute under a send.

Both ends now log where they waited: `link_idle` in "swap: send", and `disk_idle` in "swap: received".
No quiet machine was large enough for the full load, so these runs have three replicas and a part of it. The figures are from a crowded 32-core machine and from virtual ones of 4 or 8 cores.

## The roofline

A file has one writer at a time, and that writer must get each page of the page cache. A C program that only writes:

| | MB/s | CPU-s for a GB |
|---|---|---|
| tmpfs, pages that the virtual machine has used lately | 1,500; 2,400 on a quiet machine | 0.4-0.7 |
| The same, from four threads; through four mappings | 1,280; 1,330 | 2.6; 1.9 |
| ext4 with write-back in steps of 2 MiB, such pages | 1,300-3,200 | 0.3-0.4 |
| ext4 with `O_DIRECT` | 1,100-1,400 | 0.12 |
| **Either, pages that the host must back first** | **210-370** | **2.7-4.8** |

So 8 GB needs 3 to 6 s on warm memory, and about 30 s on cold. These machines hand free pages back to their host after 2 s, so memory that was warmed beforehand is a mixture.
On a cold one, the receiver spent 10.2 s of an 11.0 s transfer inside `pwrite`, and waited 0.03 s for the link. That is the serial stage, and is why a queue's depth never mattered.
More streams or more writers cannot help it.

| Attempt | Result |
|---|---|
| `O_DIRECT` | Not built. It needs no pages, but leaves the new file cold, and the reads would have to fetch them all afterwards |
| Mapping ahead of the writer, on several threads | In C: 1,000-1,300 MB/s on cold ext4, and no gain on tmpfs |
| Reading the file's holes ahead of the writer (f9afe9d) | In C: 650-1,000 MB/s. In the server, below |

| Cold ext4, 8 cores, 2.1 GB, five pairs | Catch-up | Read p99 in the swap | Late-read seconds, median |
|---|---|---|---|
| One writer | 9.3-12.4 s | 20-27 ms | 0.011 |
| Two more threads read ahead | 4.5-5.3 s | 36-66 ms | 0.077 |

With four threads 4.2 GB took 9-10 s against 20-24, and two of five runs failed the gate on scans. Late reads are the number that counts, so it was removed. It might be harmless with many idle cores, which was not measured.

## Where that leaves the catch-up

Three replicas and a twentieth of the load share six cores of the crowded machine. The files are in tmpfs and freshly loaded, and 8 GB of pages were warmed just before the return. One run each.

| | Whole file | Difference |
|---|---|---|
| 6.3 GB, with TLS and authentication | 18.1 s, at a load average of 160 | 5.2 s |
| 6.8 GB of small keys | 7.6 s | 4.1 s |

Small keys no longer cost more than large ones. The goal of 8 s is not shown for a whole file with TLS, nor for either under the full load, and cold pages put it out of reach.

## The pacer

Reading ahead seemed at first to gain nothing. The time had moved to the pacer: nine stalls of over 10 ms cost a 2 GB file 3.9 s of pauses, and a single one 1.7 s. Any stall set the pace from the
mean so far, which included earlier pauses. Now stalls must take a quarter of the time for 250 ms, as they do under a rate limit, and pacing ends when the limit is found to have gone.
The new rule is checked against a simulated volume only.

## Compression

S2 is about half of a transfer's CPU. The donor now moves between raw, S2 and Zstandard by eighths, ten times a second: down while its socket waits for pieces, and up while the
socket is full. It goes past S2 only if the receiver says that it is waiting too, since a slow disk fills the socket just as a slow link does.

| 2.1-2.2 GB, one run each | Seconds | On the wire |
|---|---|---|
| Loopback with TLS, six busy cores: before | 5.1 | 1,058 MB |
| With fixed converters and a deeper relay, always S2 | 3.4 | 1,058 MB |
| The same, going raw when short of time | 3.6 | 1,689 MB |
| 25 MB/s at 30 ms | 32.0, or 97% of the link | 779 MB |

Going raw gained nothing in that run, where the host's other work varied as much. It is kept as the same rule's other end: a donor that has little CPU to spare still fills its link.
The first rule counted only the waits for pieces. A full socket takes megabytes at once, so those were 17% of the time even on a full link, and the donor hardly used Zstandard.

## Memory

The heap profiles show little that a swap holds: 5-6 MB in the relay at each end, and 20-30 MB of entries and buffers during the replay. The live heap went from about 90 to 120 MB, and
the process from 265 to 315 MB. Most of that was garbage and free pages. In its first moments a returning replica and its peers allocate so fast that a collection starts late, and large buffers do not fit the free pages.

| 1 GB, 19,000-20,000 machines, 6,000 writes a second | Any replica: steady, and in the swap | The victim |
|---|---|---|
| Before | 229-236, 290-302 MB: 23-29% more | The same |
| A lower GOGC from the next collection on (a183553; on the crowded machine) | 263-266, 303-315 MB | 14-17% more |
| A soft limit at the usual size, from the moment that a send, a fetch or a refill begins | 238-240, 250-258 MB: 5-8% more | 0-8% more |

Those are three, two and four runs. Late-read seconds were 0.09-0.64 before and 0.15-0.81 after, on saturated cores. The limit always leaves half of the live heap for garbage,
and is never under 128 MiB. At a light load, where the heap is below its paced size, a swap added 18-39% on a peer; that was before refills counted, and was not run again.

## Releasing extents

A pin now names, for each heap, where the extents that it still holds begin. The receiver reports how far it has written with each sign of life, and it never resumes from before that.
The image keeps the descriptors of the extents that it has made, since the manifest needs them at the end. A backup releases what it has written, and the audit the records that it has hashed.

| `BenchmarkSending`, 7.9 GB, a reader that takes a minute, one run each | Growth, MB a minute |
|---|---|
| A pin that releases nothing | 391 |
| A send or a backup | 267 |
| The audit, which holds the index to the end | 350 |

A reader that takes far longer releases little in its first minute, and is then nearer to the first row. The first try measured the file's length, which did not grow at all: ageing had left it 0.8 GB of holes.
