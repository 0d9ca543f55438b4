# A read-ahead that leaked

**Status:** current. It follows [one watcher's backlog](one-large-backlog.md), and changes no format.

## The problem

With real values, the Kubernetes fleet at 250,000 machines failed one gate: watch delay's p99 after the return was 1.5 to 1.6 s, against 1 s.
The returning replica owes one stream about 560 MB. The gate needs 420 MB/s, and it got about 340.

## How it was measured

A build that was not kept had timers at each hand-over, logged every request to a peer, and read its settings anew before each swap. So one run could alternate them.
**No run was on a quiet machine.** Four shared their 32 cores with other work, which took about 12 in the one that was profiled. The fifth ran alone, but its host kept 7.7 processors waiting.
A stage's time by the clock was about twice its time on a processor. So the figures compare settings, and give no verdict.

## Where the time went

Before any change, from 0.4 to 1.4 s after a return, at about 290 MB/s.

| Stage | On a processor | By the clock | Its limit on free processors, MB/s |
|---|---|---|---|
| The lender's six readers | 1.05 cores | 2.2 of 6. Nothing waited for them | 1,600 |
| The line between zones | 0.16 at the lender | Held back by the borrower's window | Over 900 of events; the link allows 2,000 |
| The borrower's one goroutine | 0.13 | 32% reading, **42% waiting for a resolver, 24% waiting for the watchers** | 2,200 |
| Filling in previous values | 1.1 | 2.2 of 7 | 1,800 |
| The hub | 0.13 | 19%, and 8% giving way. The watcher stalled 240 times a second | 2,200 |
| Framing, TLS and the socket | 0.31 | 60%, and 19% waiting for the socket | **900** |
| The load generator's loop | 0.55, of which 0.33 for this stream | 73% | **700** |

No stage was full. Each waited for its neighbours, through buffers that last a millisecond or two.

**Rebuilding values is not the limit.** A previous value costs the borrower about 8 µs: a third for its record, nearly two thirds for its base, and 2% for applying the difference. Half of that is system calls.

**The borrower does fall back to whole events,** on both machines, whenever its files were on the disk: a page was not in the cache, though memory was plentiful. One of the two hosts is known to take idle pages back.
That costs one new request, and little after it. Whole events reached 370 MB/s in one swap and 480 in another, with the larger read-ahead. It was left as it is.

## The cause

A replica that was frozen finds some of the log in its sockets. With real values it applied 200 to 17,000 entries from there, in up to 350 ms.
Meanwhile it had asked a peer for the same events. Excerpts that the applier overtook were dropped without a use, and **only a use gave a request room for another.**

- Each such excerpt took one of eight places for the rest of the backlog. Ten of the 19 swaps that counted them had some: 2 to 44.
- With eight, the request stood still until it was given up, 290 to 490 ms after it began. That alone is a third of what the gate allows.
- Healthy replicas that fell behind for a moment met the same stop: at least nine times in one run.

Real values travel in the log as differences, so the sockets hold several times as many. That is probably why referrals helped only with encrypted ones. It was not counted with those.

## What was changed

1. **A request counts from the last excerpt that was used or dropped** (`readahead.go`). One that still brings only what the file has, after 250 ms, ends at once. Otherwise it would fetch a whole backlog for nothing after a swap.
2. **A stream that is fed from the shelf may queue 8 MiB,** and not 1. It holds only excerpts, and only while all streams together hold under 64 MiB of them.
3. **Eighteen excerpts may be resolving,** and not six, so one late goroutine does not stop the line.

Nine swaps of one run, in turns, with files in memory and 20 s of history. The time is from the return until the client had 500 MB.

| | Seconds | MB/s, from 0.4 to 1.4 s | The sender was busy |
|---|---|---|---|
| Before | 2.00, 1.86 | 250, 310 | 66%, 70% |
| With 1 | 1.82, 1.37 | 280, 350 | 59%, 72% |
| With 1 and 2 | 1.53, 1.45 | 360, 360 | 79%, 73% |
| **With all three** | **1.37, 1.39, 1.37** | 410, 380, 420 | 94%, 100%, 92% |

An earlier run lacked the first change, and has the gate's own figure:

| | Seconds | Events late, where 1% passes |
|---|---|---|
| Before | 2.35, 2.28 | 5.0%, 5.1% |
| With 2 | 1.41 | 2.3% |
| With 2, 24 resolving, and 32 excerpts ahead | 2.24, with a stop; 1.47 | 4.3%, 2.5% |
| The same, with whole events | 1.66 | 3.2% |

A longer read-ahead added nothing to the deeper outbox, and did not prevent the stop. It was not kept.

**The proxied fleet** at 250,000 had five swaps in turns, on the same crowded machine. Its watchers take too little of an excerpt for the second change, and no previous values.

| | New | Old | New | Old | New |
|---|---|---|---|---|---|
| Events late | 1.8% | 0.8% | 0.7% | 1.3%, with a stop | 0.1% |
| The latest, s | 2.5 | 1.2 | 1.2 | 1.6 | 1.1 |
| The victim's memory, MB | 1,080 | 946 | 996 | 953 | 1,063 |

That shows neither gain nor loss in delay. In the first swap the streams waited long for the generator's windows. The difference in memory was not traced.
`BenchmarkReturn` and `BenchmarkWrite` differed by less than their noise, which was a fifth or more. The direct fleet was not run.

**The price** is that a slow client's other responses on that stream wait behind up to 8 MiB, while its replica catches up.

## What stands in the way

- **The gate has not been seen to pass with these changes.** The old build took 1.9 to 2.3 s on the crowded machine and missed by 0.55 s on a quiet one. The gain here is about 0.55 s, so the margin is thin at best.
- **The sender is now full:** one goroutine frames, encrypts and writes, at 0.9 ms of processor for a megabyte. A third is AES-GCM, and over a third the kernel. The generator's loop is next.
  500,000 machines need 840 MB/s, so both would have to be split.
- While some other watcher is behind, the shelf drops nothing. A request that the applier overtakes by eight excerpts then still stops for up to 500 ms.
- Encrypted values at 200,000 machines were not run. Their limit is [the disk](../storage/letting-the-file-lag.md), which none of this touches.

## Wrong guesses

- **That falling back to whole events was the cause.** The first trace showed it, but swaps with no miss were as slow.
- **That the front end's pace of 4 ms held up a full socket.** A connection with output waiting turns the pace off.
- **That larger buffers gain nothing,** as the earlier entry found. The old load generator and the leak hid it.
