# One memory budget, and lists in pieces

**Status:** current.

## The problem

At 16c61bb a client could make a replica hold any amount of memory. Each of these was reproduced against real processes:

| Load | Result | Cause |
|---|---|---|
| 32 clients stream 100 MiB each from a replica that swaps | 300 MiB became 5.6 GiB | A lagging replica forwarded a RangeStream as one whole Range |
| 1,000 machines list 3 MB over slow links | Killed at 2 GiB | Every connection's first reply was admitted at any size |
| One client reads 300 MiB slowly | Every other put over 16 KiB failed | The transport's budget did not know whose bytes it held |
| 16 transactions of a million empty comparisons | A 1 GiB replica was killed | A request was charged by its encoded size |
| 2,000 readers of one 1 MiB value | Reads of 2.9 s, and 2 GB | Each was a "small" read, copied at once and in line with the others |
| 24 steady scans under writes | Ten ended after a minute | Pins were limited by number |

There were three budgets: 256 MiB in the transport, 128 MiB and some turns for large reads, and 96 MiB for writes. Each let go of a
byte when it passed to the next.

## Sharing the pool

| Option | Verdict |
|---|---|
| One total, first come first served | What the transport had. The first to fill it fails everyone else |
| A fixed share for each connection | With 40,000 connections that is 10 KiB each, and a lone client could use none of the rest |
| Find the largest holder, and evict it | Needs an ordered set, updated by every reply |
| **An account may hold as much as it leaves free** | Chosen. It is the dynamic threshold of shared-buffer switches: two counters, and no list of holders |

With n greedy accounts each gets 1/(n+1), which a test checks. That alone is too little: beside 1,000 greedy connections only 384 KiB would be free, and
a put of 1 MiB would fail. So work that can wait applies the same rule to three quarters of the pool.

Those who wait are tried once a millisecond by a goroutine that exists only while there are any. Waking them from the release would put a second shared
word on the path of every reply.

A reply that must be built whole does not know its size. The first draft let it wait for more while it kept what it had, behind one overdraft that ensured progress.
A crowd of them would have filled the pool with halves of replies and then gone one at a time. Now it drops what it has, waits for twice as much, and starts again.
One reply at a time may be larger than a quarter of the pool. It is counted apart, or it would fail bystanders just as before.

## Lists in pieces

A budget alone would have served the 1,000 slow listers a hundred at a time. Not building the reply serves them all at once.

| Option for a lagging replica | Verdict |
|---|---|
| Page through ordinary forwarded Ranges at one revision | Needs no new call, but a compaction cuts the scan short, and a limit counts keys and not bytes |
| A streaming call between peers, with its own windows | A second flow control in the peer protocol, and the scan dies with the peer |
| **One call for each piece, carrying the whole cursor** | Chosen. The peer's pin is only a cache, so another peer or the replica itself can go on. It costs a round trip for each 256 KiB: about 8 MB/s a scan at 30 ms, by arithmetic |

gRPC puts a message's length first. The index has the length of each key and value, so a Range that does not fit in its first piece adds up the rest without
reading a value. Keys are written straight in protobuf's encoding, after the header and the count, and no `KeyValue` is built.

A view's cost is its overlays, up to 80 MB. A scan reads a revision and not a view, so once the flusher has stored its changes it moves to that commit, unless a
compaction has passed it in that second. Old views now expire by the bytes that they hold.

## Measured

The machine was shared, and each figure is from one run on seven cores, clients included. The builds differ in their storage engine too. Memory is the peak of
anonymous memory. The first four loads are the tests in `scenarios/memory_long_test.go`, with `GOMEMLIMIT=512MiB` and a bystander that puts, lists and reads.

| Load | 16c61bb | Now | The bystander's slowest read, now |
|---|---|---|---|
| 1,000 lists of 3 MB at 512 KiB/s each | 2,476 MiB; the bystander fails | 323 MiB | 12 ms |
| A slow list of 300 MiB, then a sorted one of 100 MiB | 617 MiB; the bystander fails | 292 MiB | 7 ms |
| 32 transactions of a million comparisons, half of them nested | 2,036 MiB; the bystander fails | 115 MiB | 38 ms |
| 2,000 reads of a 1 MiB value at once, on 200 slow connections | 535 MiB; the bystander fails | 454 MiB | 46 ms |

32 clients that stream 100 MiB over and over, from one follower of three voters:

| Build | That follower, steady | In a swap | The peer that helps it | Failed scans |
|---|---|---|---|---|
| 16c61bb | 270 MiB | 5,715 MiB | 1,019 MiB | 0 |
| In pieces | 220 MiB | 266 MiB | 21 MiB | 96 |
| With reused buffers between peers, and 5 s to find a replica to go on with | 121 MiB | 140 MiB | 47 MiB | 0 |

The goal was 10% more in a swap, and this is 16%. The 32 pieces themselves are 8 MiB. The rest is mostly the cache and garbage, so it moves with the collector's pacing:
the last change does nothing for the steady figure, which nearly halved between the runs. Of the steady garbage, 71% is the copy of what a full socket did not take.
The errors of the 96 failures were not recorded, and they did not recur.

| CPU for a list of 1 KB values | 16c61bb | Now, two runs |
|---|---|---|
| 10 keys | 256 µs | 154 and 138 µs |
| 500 keys | 1,450 µs | 1,992 and 1,767 µs |
| 5,000 keys | 14.6 ms | 19.8 and 18.9 ms |

Long lists cost about 1 µs more for each key. Each value is now a system call and not a mapped page, and the index is read twice; their shares were not separated.

## What failed

- With fair shares, a test's stalled clients were never disconnected: the kernel had taken their megabytes, and the pool was not short. Those bytes count against a container too.
  Client sockets now have `TCP_NOTSENT_LOWAT` at 128 KiB.
- Refusing a reply after encoding it kept the budget and still made 256 KiB of garbage each time: 3 of 10 runs went over a test's limit. It is now paid for first, and 6 of 6 passed.
- Turning away every large one-key read with an error took from it the 300 ms limit on a slow disk. Only reads that are not waiting for the disk are diverted.
- Two changes made side by side gave two calls between peers the same number, and for a few commits no list could be forwarded. A second handler for one number now stops the start.
- The first draft could deadlock, found by reading: two cold replicas forward to each other, and each holds its pool for pieces that the other has no room to read. A peer waits 3 s at most.

## Review

A model read the scans, the record window, the sending of messages in parts and the pool, looking for wrong answers, leaks, crashes and hangs.
It found three faults. Each has a test that failed before the fix.

| Fault | Cause | Test |
|---|---|---|
| A read of one key over 120 KiB was refused as an "unknown kind of request" if it asked for any order but ascending keys | It was diverted to a scan, which took only key order | `TestOneLargeValueIsReadInAnySortOrder` |
| A forwarded list could end as "compacted" with no compaction | A peer kept the view of a first piece that never arrived. The scan began again at a later revision, and that view did not have it | `TestScanGoesOnWhereItsFirstPieceWasOnceLost` |
| A scan that was cancelled while it waited to copy a large value kept its view until that expired, which can take 30 minutes | That one return did not drop the pin | `TestScanThatIsCancelledWhileWaitingToCopyKeepsNoPin` |

The rest was judged by reading alone: no load was run, and no reply was compared with a running etcd's.
A cursor names no cluster. It relies on a process serving only one, and on peers refusing another's calls; the review did not test that.
