# Huge pages, and two settings of the runtime that gained little

**Status:** current. The heap is now advised once it has [room for 2,700 TLS connections](fixed-rules-for-the-heap.md).

**Problem.** At 200,000 direct machines the profile was flat, and its samples fell on first touches of connections, pages and records. A replica has 500 MB of those,
and on a virtual machine each miss in the TLB walks two sets of page tables. Kernels that give huge pages only on request give Go's heap none.

**Tries.** Six replicas on 24 cores of a quiet machine, `--scene direct --machines 200000 --fault none`, at b7e889c. The four alternated, three times.
The host kept 2 to 5 processors waiting in the first run of each but the first row.

| Variant | CPU a request, µs | Read p99, ms | A replica's memory, MB |
|---|---|---|---|
| As it was | 137, 137, 128 | 80, 84, 82 | 526-548 |
| `GOGC=300` | 140, 127, 131 | 106, 76, 65 | 911-965 |
| `GOMAXPROCS=5` | 134, 127, 124 | 96, 82, 84 | 558-588 |
| 2 GB of the heap advised for huge pages at the start | 129, 129, 119 | 90, 58, 72 | 556-566 |

I had expected most from the collector, since it was 7% of the profile and comes in bursts. It nearly doubled the memory for no clear gain.

The last row could not ship. An idle read replica would round every part of its heap up to 2 MB. And Go clears all of a large allocation if any part of it was used before, so one early collection would have it touch 2 GB.
Advising the heap later does little, since Go maps it 4 MB at a time and pages that exist stay small. It would also let the kernel fill in what Go has given back.

**Chosen.** Every 2 s, a replica that uses half a core merges each 2 MB that is wholly resident (`MADV_COLLAPSE`, from Linux 6.1). That takes no more memory. It leaves alone a kernel that is set to `always` or `never`.

| `--scene direct`, 250,000 machines, three alternating runs | CPU a request, µs | Steady read p99, ms | Read p99 in the swap, ms | Memory in the swap, MB |
|---|---|---|---|---|
| Before (b817562) | 122, 118, 122 | 27, 16, 22 | 53, 80, 86 | 656, 613, 640 |
| After | 112, 111, 116 | 19, 16, 19 | 72, 98, 88 | 612, 629, 645 |

So it saves 5 to 8% of the CPU, and did nothing for the swap's tail.

## A dear heap grows into huge pages

**Problem.** With its leader killed, the direct fleet of 250,000 had reads that waited 0.52 to 0.73 s. I suspected the election, but that was over after 325 ms.
The late reads were at the dead process, whose sockets stayed open. Linux frees a process's memory first, and then closes its files, the newest first.

| A killed process with | Its last socket closed after |
|---|---|
| 15,000 sockets | 248 ms |
| 2.5 GB in small pages | 304, 435 ms |
| 2.5 GB in huge pages | 25, 27 ms |

Merging does about 45 MB a second, and rests while a fleet connects. So 13 s into the traffic, a quarter of the [heap](dear-heaps.md) was in huge pages.

**Chosen.** When a heap first becomes dear, the replica allocates its likely full size in pieces of 32 MiB, advises them, and frees them untouched. That answers the objections to the last row above:
an idle replica never does it, and Go can clear only a piece that was used before. It costs one collection, while the heap is still small.

| `--scene direct --fault kill-leader`, 250,000 machines, in turns on a quiet machine | Held | Longest read, ms | Writes back, ms | CPU a request, µs | Steady read p99, ms | Memory, GB |
|---|---|---|---|---|---|---|
| Before | None of three | 524, 567, 679 | 343, 346, 398 | 108, 107, 105 | 28, 32, 23 | 2.3, 2.3, 2.4 |
| After | Three of three | 405, 384, 453 | 295, 286, 347 | 99, 103, 101 | 21, 22, 25 | 2.4, 2.4, 2.4 |

**Left.** The links to peers are a replica's oldest sockets, so they close last, and the followers act on the leader's silence first. Giving the links the highest descriptors might save 200 ms, and was not tried.
On a host whose free memory is in fragments, a fault may now wait for the kernel to compact it. That was not measured.
