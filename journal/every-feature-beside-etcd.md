# Every feature beside etcd

The main load exercises one-key reads and puts. A store can win there and still be ten times slower at something that
an operator needs once a day. `swapline bench wide` times sixteen such things, each on a fresh cluster with checked
answers. [docs/benchmarking.md](../docs/benchmarking.md) defines them. The rival is etcd 3.7.4.

## At size 1

Five replicas on 20 cores of a quiet 32-core machine, the two systems alternating, three runs each: median (range).
The ratio is etcd's median over Swapline's.

| Workload | Commit | Swapline | etcd | Ratio |
|---|---|---|---|---|
| writes | 8e99852 | 3.93 s (3.87-4.04) | 6.87 s (6.73-9.28) | 1.7 |
| compare-and-swap | 8e99852 | 1.80 s (1.76-1.83) | 2.81 s (2.78-2.91) | 1.6 |
| large-values | afec0e1 | 1.62 s (1.42-1.83) | 1.70 s (1.58-3.65) | 1.0 |
| paged-lists | 13092e8 | 1.07 s (1.01-1.11) | 2.33 s (2.29-2.81) | 2.2 |
| past-reads | afec0e1 | 1.01 s (0.88-1.45) | 1.06 s (0.94-1.26) | 1.0 |
| range-deletes | afec0e1 | 331 ms (290-385) | 484 ms (394-499) | 1.5 |
| watch-replay | afec0e1 | 762 ms (760-1,120) | 1.50 s (1.46-3.08) | 2.0 |
| watch-resume | 13092e8 | 482 ms (446-525) | 556 ms (505-575) | 1.2 |
| compaction | afec0e1 | 445 ms (440-451) | 2.42 s (2.42-2.65) | 5.4 |
| defragment | 13092e8 | 1.33 s (1.25-1.34) | 786 ms (760-1,610) | **0.6** |
| backup | afec0e1 | 782 ms (753-825) | 892 ms (835-994) | 1.1 |
| broadcast, p99 | 13092e8 | 74 ms (70-82) | 295 ms (279-369) | 4.0 |
| reconnect | 8e99852 | 1.03 s (1.00-1.03) | 1.70 s (1.67-1.89) | 1.7 |
| crowded-swap, longest read | 7c2d0f2 | 600 ms (462-642) | 4.55 s (4.01-5.00) | 7.6 |

In crowded-swap the readers saturate both systems. During the swap Swapline answered 354,000-369,000 requests/s
and etcd 57,000-65,000.

Two workloads take etcd minutes, and ran once, on 6 cores of a busy shared machine (39ac21a):

| Workload | Swapline | etcd |
|---|---|---|
| lease-churn | 3.64 s | 61.5 s |
| lease-expiry | 1.62 s late | 128 s late |

## Small, and ten times larger

One run each on 6 cores of a busy shared machine, so only large differences mean anything. Size 0.1 had five
replicas and came before the fixes below. Size 10 (39ac21a) had one replica, to fit the disk.

| Workload | 0.1: Swapline | 0.1: etcd | 10: Swapline | 10: etcd |
|---|---|---|---|---|
| writes | 800 ms | 1.58 s | | |
| compare-and-swap | 285 ms | 468 ms | 39.5 s | 45.1 s |
| large-values | 227 ms | 188 ms | 9.02 s | 14.1 s |
| paged-lists | 158 ms | 183 ms | 16.9 s | over 100 s with loading |
| past-reads | 99 ms | 107 ms | **4.25 s** | 2.92 s |
| range-deletes | 70 ms | 71 ms | 2.87 s | 6.45 s |
| watch-replay | 67 ms | 186 ms | **over 100 s; then 28 and 29 s** | 23.7 s |
| watch-resume | 499 ms | 215 ms | 3.03 s | 7.92 s |
| lease-churn | 166 ms | 2.83 s | | |
| lease-expiry | 546 ms | 7.06 s | | |
| compaction | 45 ms | 240 ms | 7.76 s | 26.6 s |
| defragment | 143 ms | 221 ms | 10.8 s | 10.3 s |
| backup | 109 ms | 93 ms | 7.53 s | 8.99 s |
| broadcast | 38 ms | 84 ms | | |
| reconnect | 239 ms | 307 ms | | |
| crowded-swap | 192 ms | void | | |

Empty cells were not run. The void one came before a fix to the benchmark ([bugs-benchmark.md](bugs-benchmark.md)).

## The gaps that it found

| Gap at afec0e1, quiet machine | Cause | Change | After |
|---|---|---|---|
| watch-resume: 3.38 s against 0.72 s | A pass over history was bounded by revisions and by bytes delivered. With large transactions one pass examined everything, and each new watch waited for a whole pass. | Bound a pass by the events examined. | 0.48 s |
| paged-lists: 3.61 s against 3.12 s | Each page counted all the keys after it, so a list was quadratic. etcd's is too, over an index in memory. | The first count leaves a milestone every 512 keys, remembered by cluster, revision and range end (e840099). | 1.07 s |
| defragment: 2.05 s against 1.06 s | The copy rested half the time, to spare writes that were not there. | Rest only while writes arrive (e33db8d). | 1.33 s |

For lists we also considered remembering only where the next page starts. A client with several endpoints sends each
page to a different replica, so that would nearly always miss. Milestones serve any later page.

We expected past reads to be the worst gap, since they follow links back through a key's versions. With 1,000
versions they tie.

## What is still slower, or short of its goal

- **Defragmentation** takes 1.7 times as long as etcd's at size 1, and about as long at size 10. It is online: the
  longest read meanwhile was 7-10 ms, where etcd's reads wait for all of it (0.8-10 s).
- **Several bulk replays on one replica** were slower than etcd's. [bugs-watch.md](bugs-watch.md) has the cause and the fix.
- **Past reads of keys with 10,000 versions** were slower than etcd's in the one run.
- **A swap under 20,000 concurrent reads** misses both of its goals. The longest read was over 500 ms in two runs of
  three, and 895 ms in one more on a shared machine. A replica's peak anonymous memory rose by 8%, 36% and 50% (from
  120-145 MB to 157-191 MB) against a goal of 10%; etcd's peak was 0.9-1.0 GB. Neither miss has been profiled, and
  the file was made from 300 MB of values, not 8 GB.
- **Writes alone** are 1.7 times etcd's, against a goal of 2. The stock clients that send them share the machine.
