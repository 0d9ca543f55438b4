# Watchers in groups, and why the hub is not sharded

**Status:** current.

The hub is one goroutine. It topped out near 300,000 events a second. Fifty writes to a key with a million watchers delayed an unrelated one by 26 s, and a million watchers took 73 s to reconnect.
The plan was to shard it by stream.

## Where the time went

A replica of the proxied fleet, at 160,000 events a second, spent 0.37 of a core in the hub and 0.55 in sending.

- Each event visited each of its watchers, and each batch made another response. A hub that was late did no less.
- A walk of the interval tree took 7 µs a write, mostly in cache misses.
- Each stream's responses had a goroutine, and mostly a system call each. A broadcast put thousands of goroutines ahead of every read.
- All waiting requests ran before the next event.

Shards would have spread that over more cores, of which the fleets have none to spare. A bystander would still have waited for its own shard's part of a crowd. So the work was cut instead, and one goroutine was then enough.

## What each change gains

Unless it says otherwise, a figure is from `BenchmarkBystander` or `BenchmarkReturn`. Those marked "busy" are single runs on a shared machine.

| Change | Measure | Before | After |
|---|---|---|---|
| **Groups** (7160ee7). Like watchers gather their events once, from all waiting batches, and share one response. Keys and prefixes are found by hash. Each cohort has its own index, so no delivery visits a watcher that is not its own | 100,000 watchers' backlog, a write | 12.9-15.4 µs | 3.9-4.1 µs |
| | A bystander beside the hot key. Busy | 20 s | 0.25 s |
| **Requests get 5 ms between deliveries** (the same commit) | A bystander while a million reconnect. Busy | 2.6 s | 0.97 s |
| **A few senders,** which write all of a stream's responses at once. Crowds have their own (the same commit) | The direct fleet's read p99 at a quarter of its size: steady; in the swap | 80; 115 ms | 13; 31 ms |
| **Whole chunks, reused, for a group that takes much** (adf77aa) | `BenchmarkReplay`, events a second; bytes allocated | 0.61-0.81 million; 86 MB | 1.12-1.27 million; 4 MB |
| **A pause after writing to many streams** (6c14d68), of up to 20 ms and only on a busy replica | Three replicas at 360,000 events a second, alternating: cores | 4.5-4.6 | 4.3 |
| | Median read; read p99 | 5.5-7.2 ms; 28-33 ms | 3.1-3.7 ms; 21-40 ms |
| | Median event, which is the cost | 14-18 ms | 24-25 ms |
| **A stream's waiting requests go together,** and history gets one turn in eight meanwhile (d786fd4) | A million watchers on 2,000 connections resume at one real process on four cores, at 6,000 writes a second. Busy | 19 and 21 s | 7.7 s |
| **Large cohorts merge without indexing at once** (3cea019) | A bystander while a million reconnect. Busy | 1.04 s | 0.30 s |

The three parts of the first commit were not built apart. Each row has the measure that the other two hardly touch.

In the end, on four quiet cores, a bystander waited 75 and 86 ms while a million watchers reconnected, and 219 and 277 ms beside the hot key. Among many, an event takes the hub 0.25 µs in the benchmark and 0.5 in a real process.
Sending takes 0.7 more, of which most is the kernel's.

## What did not reach its goal

- **The hot key.** The goal was 100 ms. One delivery still queues a million responses in one go. Handing out other groups first and fetching watchers ahead (530f75e) gave no clear gain.
  To do it in slices, a group would need a cursor of its own between its cohort's and its members', which progress, cancellation and rights would all have to heed. That was not built.
- **Reconnecting.** The goal was 5 s. The hub alone takes 3.7 s. A real process also decodes and authorises each request, and collects a heap of a million watchers.

## Mistakes

- Replies to a reconnecting crowd were expected to share writes by themselves. But the hub took the streams' requests in strict turn, so each reply had its own system call, a quarter of the process's time.
- The first version stalled a watcher by way of the list of late cohorts, while a pass was still reading that list. `TestPassEndsWhenItsWatchersAreFullThoughOthersLieAhead` caught it.
