# When every watcher lists again

## The problem

A swap should add at most 10% to a replica's anonymous memory. At full rates on a quiet machine, before the soft limit of `memory.Surge`, `forgotten` went from
249 to 504 MB with a read of 426 ms, `watchers` from 444 to 542 MB, and `push` from 260 to 305 MB. In `forgotten`, 8,000 watchers are cancelled at once. Each lists its keys and watches again.

Every figure below is from six cores for five replicas and their load, on a machine with load averages of 5 to 64. Trust the bytes before the times.

```sh
swapline bench run --scene NAME --size 0.5 --scale 0.2 --data 200MB --warmup 2s --steady 5s --retain 3s --settle 4s
```

The first runs had 8 s of steady traffic, and some took profiles four times a second. "8,000 watchers" adds `--machines 40000 --data 700MB`.

## What the profiles showed

- **Empty buffers.** A list took up to 256 KiB for its first piece, and then waited for its round and its helper. Its reply was about 10 KB.
  Those buffers were 63 MB of the live heap, and 401 of the 656 MB allocated in the first two seconds. The soft limit cannot help with what is live.
- **A crowd that wakes together.** Up to 840 new watches waited for a round, and 338 lists for helpers. Reads of one key waited behind them, and some were refused.

## The changes

1. A list is still charged first, but borrows its buffer only while a processor fills it. A short piece moves to a buffer of its own size.
2. A peer's reply to a scan arrives in borrowed memory. Its frames had been 43 MB of garbage.
3. While the file lags, 64 lists and 64 checks of a new watch's rights are on their way at a time (`read/crowd.go`). One that has waited 3 s goes on regardless.

| 4,000 watchers | The victim, steady → swap, MB | Longest read, ms | Read p99, ms |
|---|---|---|---|
| Before, five runs | 173 → 247, 166 → 279, 154 → 267, 167 → 220, 165 → 238 | 706, 582, 536, 471, 513 | 418, 377, 287, 328, 295 |
| With 1 | 153 → 157 | 943 | 623 |
| With 1 and 2 | 148 → 164, 151 → 155, 148 → 186 | 559, 709, 525 | 303, 508, 303 |
| With all three, waiting 1 s at most | 156 → 163, 147 → 159, 152 → 160 | 120, 140, 129 | 38, 84, 53 |

The last build allocated 234 MB in those two seconds. The first change mended memory and did nothing for latency, which I had blamed on the collector.

| 8,000 watchers | The victim, MB | Longest read, ms | Read p99, ms | Reads retried |
|---|---|---|---|---|
| Before | 223 → 381 | 497 | 369 | 976 |
| Waiting 1 s at most | 221 → 282, 215 → 263 | 505, 505 | 213, 193 | 408, 377 |
| **Waiting 3 s at most** | 213 → 237, 221 → 241 | 193, 201 | 58, 80 | 0, 0 |

One second was too short: on these cores the rest of the crowd then came all at once. The longest scan took 127 and 410 ms with the wait of 3 s, against 96 ms before.

| Option | Verdict |
|---|---|
| A small first piece | Not built. Every list over 32 KiB would read the index twice, and pay a second round trip through a peer |
| Charge a list only after its round | Not built. A wait for memory would use up the time that the round leaves for helpers |
| Turns on every replica | Not built. At 30 ms from its leader, a current replica could serve only about 2,000 lists a second |
| Refuse those that find no turn | Not built. They would come straight back |

**The cost** is on a lagging replica with over 64 lists at once. A list can wait 3 s longer for its answer, or for its refusal if there is no leader.
By arithmetic, with helpers 30 ms away about 1,000 a second get turns, so most of 8,000 would still come together. That was not run.

## What is still missed

| Goal | Now | What the profile shows |
|---|---|---|
| `forgotten`, 10% more memory | 4 to 8% with 4,000 watchers; 11 and 9% with 8,000 | Each list or watch that waits has a goroutine: 7,900 of them had 39 MB of stacks. They would have to wait as calls in `admit.Queue`, before a handler starts |
| `forgotten`, no read over 100 ms | 120 to 201 ms | Not profiled for CPU. The lists share six cores with the transfer and the load |
| `watchers` and `push` at full rates | Not measured again | See below |

With the soft limit, neither `watchers` nor `push` grew at this size, and nothing was changed for them. `watchers` went from 246 to 238 MB, and from 247 to 256.
`push` went from 188 to 179 MB, and from 163 to 168 with an audience of 1,500. The longest reads were 275 and 129 ms, and 306 and 140 ms.
Their live heaps gained a few MB. The rest is garbage, of which these are the largest parts in the first 1.5 s:

| Scene | Allocated | Largest sources |
|---|---|---|
| `watchers` | 181 MB | Buffers for extents and records, 34 MB; events for streams, 20 MB; the lender's frames, 19 MB; decoded bytes, 13 MB |
| `push` | 287 MB | Buffers for extents and records, 68 MB; decoded bytes, 26 MB; output to clients, 16 MB |

## A write's allocations

At 6,000 writes a second, five replicas allocated 39 KB for each. Reusing the state of applying a command removed 1.0 KB. A second run gave 35 KB in all, so runs
differ by more than that gain. The goal of 12 KB is still missed, and the collector's share of the CPU was not measured again.

| Source, before that change | KB | Why it stays |
|---|---|---|
| The record, on each replica | 7.3 | It is what the overlay holds. See [the cost of a batch](cost-of-a-batch.md) |
| The entry, on each follower | 5.9 | It is what the log's tail holds |
| Raft's copy of a proposal | 2.0 | The library clones every entry |
| The command | 1.7 | It is kept for sending again |
| The watcher's event | 1.6 | Its chunk is shared between streams, and is not pooled |
| The forwarded batch, at the leader | 1.5 | Handlers may keep their requests |
| Decoding and copying the request | 1.1 | Probably puts over 4 KiB, which do not take the inline path |
| The overlay's nodes | 1.2 | They are in slabs already |

Those eight are 22 KB. No other single place allocates much over 1 KB.
