# Keeping a tree of one-core read replicas up

**Status:** current.

## The problem

At the full Tidewater rates, 200 one-core read replicas collapsed before any fault: 86% of linearizable reads failed
([a-thousand-machines](../../measurements/a-thousand-machines.md#the-full-rates-were-not-held)). And 100 of them scaled reads at 58% of linear.

To study it cheaply we built one branch of that tree: three voters that each fed one, and 18 one-core read replicas with a
1.4 GB file. They had an eleventh of the fleet, and the rest of the 6,000 writes a second went straight to the voters. Runs took
25 s, one of each. "Busy" is of the whole machine, with its tunnel. Knobs for these experiments were not committed.

## One branch

| Design | Busy: the two at the top; a leaf | Read p50 / p99 | Late-read seconds |
|---|---|---|---|
| As it was (`edb0f08`): each feeds eight | 73, 86%; 35% | 10.5 / 209 ms (attempts) | 4.8 |
| Frames 5 ms apart, rounds 5 ms, writes 8 ms | 66, 71% | 13.8 / 152 ms | 3.2 |
| Each feeds three | 59, 69% | 10.5 / 109 ms | 3.1 |
| The same, twice more, timing the beats | 68-75% | 10.5 / 113 and 10.0 / 106 ms | 3.6 |
| No zeros written ahead of the log | 70, 73% | 12.3 / 156 ms | 5.0 |
| Three, and `GOMAXPROCS=2` | 71, 86% | 9.7 / **60 ms** | **0.43** |
| The same, rounds 4 ms apart and writes 6 ms | 57, 69% | 13.1 / 295 ms | 0.80 |
| What shipped, with 8 ms for writes | 52, 69% | 13.3 / 172 ms | 1.8 |

In each of the last two runs one inner machine was twice as slow as the rest, which sets their p99.

1. **A downstream costs a twentieth of a core,** mostly in the tunnel, on top of the third that any replica needs for these
   writes. So a read replica now feeds three for each core, up to eight (`ca75aff`).
2. **The p99 stayed at 110 ms on machines that were half idle.** I suspected the kernel, since the disk is a loop device. A process that
   slept 2 ms at a time was never kept more than 18 ms. The runtime's trace had every goroutine waiting 26 to 33 ms at each of
   bbolt's commits, which never yield, and a read meets that at each hop. With two threads the kernel lets it past (`114302a`).
   [reads-first](../load/reads-first.md) had rejected that for a restart under a crowd. With the crowd able to go elsewhere, four restarts
   each way now gave 74-130 ms on one thread and 73-112 ms on two. The form with no other endpoint was not run again.
3. **Rounds and writes are spaced further apart on a small read replica** (`fbebe3e`). That takes about 14 points off those at the top, for 3 ms.
4. **Zeros were a wrong guess.** They were 15% of a leaf's profile, but the cost is the first touch of a page in these virtual
   machines: `dd` wrote new pages at 300-465 MB/s, and old ones at 7.5 GB/s or more. Without the zeros, the log's own write paid it.
5. **The tree did not notice a slow upstream.** One run had two replicas refusing about 3,000 reads each below a saturated one. "5,000 entries behind" compared
   a beat with the entries before it, but beats travel in the same socket, where seconds of both can queue. A beat now carries its
   sender's time, and its lag is how much longer it took than the quickest. Bytes lying unread say whether the receiver or the sender is slow.

Then a busy loop took a share of every read replica's core:

| The loop's priority | Before (`ec4d12f`) | After |
|---|---|---|
| Nice 3 | p50 / p99 45 / 197 ms | 23 / 94 ms |
| Nice −2 | **Collapsed:** 20,081 reads failed, attempts of 1.44 s, events up to 22 s late | None failed; p99 172 ms, longest attempt 346 ms |
| Nice −7 for 12 s, which leaves less than the writes need | | 8,283 failed, attempts of 954 ms; it recovered when the loop ended |

## 222 machines

Five 8-core voters, 200 one-core read replicas and 17 machines for the load. The same work took these machines about 1.7 times the CPU
that it took the 18, much of it in key comparisons. I take that for neighbours sharing a cache, and did not prove it.

### How many a voter feeds

The read curve, as in [a-thousand-machines](../../measurements/a-thousand-machines.md#the-read-curve): load on other machines, 256 in flight, at `3b1ea4d`.

| A voter feeds | 5 | 25 | 50 | 100 | The busiest voter |
|---|---|---|---|---|---|
| 4 | 81,300 | | | 1,042,900 | 28% |
| 16 | 74,100 | 428,800 | 804,900 | 1,420,400; 1,341,300 | 33% |
| 16, with 1,024 in flight | | | | 1,318,400 | 30% |

Three runs started late on many machines and are left out: two on 5, in each of which the two that ran gave about 20,000 apiece, and the one with 8.
One hop from a voter, a replica's machine was over 90% busy. Two hops down it was 60% busy, waiting for the one above. So the cure is fewer hops.
Sixteen cost a follower 0.18 of a core at 6,000 writes a second. Uncompressed, as under TLS, they would overfill a link of 1 Gbit/s, so
there it stays at eight, and a leader at four (`1fe944d`). Those two limits are arithmetic.

With 256 in flight, the first run on 100 had no attempt over 264 ms, and the second had two replicas with up to 1.08 s. With 1,024 it was seven, and 1.04 s.

### The full rates

40,000 connections, a 1.7-2.0 GB file, voters that feed 16. No run had a wrong answer or lost a lease.

| Server | State | Read p50 / p99 | Reads failed | Longest attempt | Changes of upstream a second |
|---|---|---|---|---|---|
| `e860e9f`, on the earlier machines | | | 86% | 1.5 s | 25 |
| `3b1ea4d` | Just joined; four inner ones killed | 51 ms / 1.54 s | 5 of 1.6 million | 986 ms | 22 |
| | Second run | 21 / 344 ms | 0 | **456 ms; every gate passed** | 5 |
| | Third | 18 / 336 ms | 0 | 742 ms | 6 |
| Voters send frames 5 ms apart | Fourth | 23 / 401 ms | 0 | 571 ms | 3 |
| A second thread only during a commit | Just restarted | 31 / 369 ms | 0 | 524 ms | 3 |
| A rest that starts at 3 s and doubles (`4ea4b73`) | Just restarted | 38 / 836 ms | 0 | 632 ms | 24 |
| `e12c5d1` | After the faults below | 42 ms / 1.54 s | 21 of 1.6 million | 665 ms | 10 |

**The collapse is gone, but the 500 ms gate passed in one run of seven.** The median machine was 60-80% busy, and some were full at any
moment. Replicas that fed nobody were as busy as those that fed three, so what is left is the writes and not the tree. In ten profiles
the server had 38% of a core: 21% of that applying, 20% in compaction's sweep, 16% committing, 8% decoding the feed, 6% on the log's zeros,
5% in read rounds and 2% feeding others. Four fifths of the sweep was counting the garbage in leaves, whose tally a restart or a swap loses. In three of these
runs a probe ran too, and a sleeping process was never kept for 150 ms, so no machine had stalled. Even serializable reads, which wait for nothing, took up to 0.25-0.53 s.

A replica that lags takes no new downstream for a minute. That leaves half of the top level childless, and pushes others down to
three hops, where most refusals are. I expected a shorter rest to mend it. It only made them climb back and fall off again, and was reverted in `e12c5d1`.
The second thread for commits alone was no better than having it always, and needs two stops of the world each time.

### Half the rates, under faults

At `e12c5d1`, with voters that feed 16. Each read replica also asked itself for a linearizable read every 50 ms.

| Fault | Longest gap between such reads on the others |
|---|---|
| None | 1.0 s as the load began, and 1.3 s once later |
| Five inner replicas killed, with three below each | 0.89 s; the next 0.54 s. Every gate passed, with attempts of up to 405 ms |
| Two frozen for 3 s | 0.75 s |
| The leader's power cut | 1.2 s at the median, 3.5 s at most |
| A voter that fed 16 cut off from the others; another's power cut | 2.2 s; 3.0 s |
| Two read replicas cut off from all the voters for 8 s | 8.9 s on those two, which refused until the cut healed |

All but the first two rows are one run of 112 s, with 40,000 connections. Two read replicas also lost power in it, and one of them its disk.
The benchmark checked 4,361,203 answers and found none wrong, no lease lost and no event missing. It failed its gates on elections, and on
reads sent to the frozen and powerless machines. Five recorders checked 31,180 writes, 88,311 reads and 213,678 events, and every history
passed. The slowest answer or refusal from a replica that was answering pings took 353 ms.

The two that were cut off could still reach other read replicas. But a search starts from the voters, so they found none.

### The other goals

| Measure | Result |
|---|---|
| The leader's cores and the write p99, 200 read replicas against none, at 6,000 writes a second | 1.58 against 1.46, and 23.0 against 24.1 ms, one straight after the other. The leader still fed four that had come in the run before, which was 12% of its profile |
| The same, earlier | 1.30 against 0.95, and 25.1 against 21.0 ms. The run without was on a new file with no garbage to sweep, and the leader sent no more packets in the other |
| Broadcast p50 / p99, at a tenth of the rates | 47 / 104 ms at `3b1ea4d`, and 46 / 123 ms at `e12c5d1`. The first run had one read of 828 ms, which I cannot explain |
| 100 joining, 200 MB of values | 13.6 s, against 2.7, 3.5 and 4.0 s for one. The first of the hundred took 1.7 s |
| 200 joining, a 1.5 GB file | 92 s; the first took 11 s |

In the broadcast's profile, delivering events was 2.4% of a server that used 14% of its core, and flushing and sweeping were 46%. An
ordinary write reached its one watcher in 15 ms at the median, and 68 ms at p99. So the tail is that of the hops. The other 30 ms go in sending and
receiving 40,000 packets through the tunnels, 2,500 of them on each load machine; that part was not profiled.
