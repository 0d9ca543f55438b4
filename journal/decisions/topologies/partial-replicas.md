# Read replicas that hold only some prefixes

**Status:** current.

## The problem

A rack's one-core machine should serve its configuration, watches and keep-alives while the cluster takes 40,000 writes a second. A read replica applies and stores all of those.

All figures here are from one machine, over loopback, with a shared disk and other work on other cores. One voter had three cores, and took `swapline bench` writes of 250 to 750 B
with a compaction every 5 s. A throwaway client played the rack, with a connection, a watch and a keep-alive a second for each machine, and values of 1 kB. It checked each read against
the last acknowledged write, and each watch for gaps. No request failed and no answer was wrong. A run is 3 to 6 s, so the tails are rough.

| Rack | Machines | Linearizable reads/s | Writes/s under its prefix |
|---|---|---|---|
| Small | 40 | 1,000 | 100 |
| Large | 1,000 | 10,000 | 400 |

A **whole** read replica, one run each:

| Cores | Other writes/s | Rack | Cores used | Network in | Disk writes | Read p50 / p99 |
|---|---|---|---|---|---|---|
| 1 | 10,000 | Small | 0.35 | 2.4 MB/s | 21 MB/s | 3.0 / 7 ms |
| 1 | 40,000 | None | 0.45 | 8.2 MB/s | 49 MB/s | |
| 1 | 40,000 | Small | 0.72 | 8.1 MB/s | 59 MB/s | 14 / 118 ms |
| 1 | 40,000 | Large | 0.75 | 8.3 MB/s | 59 MB/s | 39 / 160 ms |
| 1 | 80,000 | Small | 0.76 | 28 MB/s | 107 MB/s | 13 / 124 ms |
| 2 | 40,000 | Small | 0.70 | 8.5 MB/s | 55 MB/s | 2.4 / 14 ms |
| 2 | 40,000 | Large | 0.83 | 8.4 MB/s | 56 MB/s | 5.5 / 94 ms |
| 2 | 80,000 | Small | 0.79 | 29 MB/s | 109 MB/s | 3.8 / 57 ms |

So one fast core follows 80,000 writes a second over 100 MB of values, where the first release's limit was put at 28,000. But its reads suffer, and a small machine's disk would not take the writes.
The feed is not the wall. At 40,000, reading and decoding it is 19% of the profile (7% protobuf, 6% unpacking), against 39% for the applier and 20% for the flusher. It was left alone.

## The options

Only the last was built. The others fail on paper.

| Option | Why not |
|---|---|
| Send the log, and apply only the commands under the prefixes | Wrong. Whether a transaction makes a revision depends on other keys, and a put depends on its lease. The network also grows with all writes |
| Send those commands with their outcomes | A second state machine for transactions, expiries and jobs, which must agree with the first for ever |
| A cache in memory, fed by a watch | It needs its own ranges, history, rights and watch hub, and starts empty |
| Each replica pulls filtered history, as a lagging replica borrows events | The upstream reads every write once for each replica. That was later measured for watches, below: 170 ns a write each, and a hundred fell behind |
| **The upstream pushes effects into an ordinary file** | Chosen. Reads, scans, watches, rights, the sweep, the swap and the search for an upstream stay as they are |

[Architecture](../../../internal/cluster/follow/README.md#partial-replicas) describes it. The smaller choices:

- **When to send a bare milestone.** One for each batch grows with the other writes. A timer delays every linearizable read by half its period. So one is sent with each read index, after each reply to that replica, and with each beat.
  Without the second, a keep-alive's header would put the present ahead of the file, and make most serializable reads linearizable.
- **Rollbacks.** A whole replica checks a read index's digest against the entries that it gets. A partial one has none, so the upstream raises the index to a milestone that it has just queued.
- **Catching up through the index,** not through the history. The work then goes by the prefixes. A job has no events in memory, so it takes the same path: each job costs the upstream a walk of each replica's part of the index.
- **Sessions are copied whole.** Asking the upstream about each token would make serializable reads fail when cut off. The price is a load that grows with the cluster's tokens in use. It was not measured.
- **No leases.** Their stamps change with all keep-alives. An expiry arrives as deletions, and calls about leases go up.
- **The audit.** A match with its own upstream must not count as a verdict, or a replica fed by the wrong side would clear itself of a dispute. So the comparison can only condemn a file, and any dispute costs a new one.
- **Watches outside.** Refusing them would break locks, and clients that do not know the prefixes. A relayed stream cannot give one progress revision for a stream with both kinds. So they are cursors in the same hub, fed by a request that waits.

## What it costs

A **partial** replica on one core, two runs each, alternating with and without the other writes:

| Other writes/s | Rack | Cores used | Network in | Disk writes | Read p50 / p99 | Event p99 |
|---|---|---|---|---|---|---|
| 0 | None | 0.003, 0.007 | 1 kB/s | 0, 27 kB/s | | |
| 35,000 and 31,000, as the load started | None | 0.007, 0.003 | 1 kB/s | 5, 60 kB/s | | |
| 0 | Small | 0.20, 0.15 | 120 kB/s | 111, 285 kB/s | 3.3 / 8, 2.8 / 6 ms | 19, 5 ms |
| 40,000 | Small | 0.17, 0.16 | 127 kB/s | 205, 303 kB/s | 3.2 / 15, 3.1 / 14 ms | 39, 18 ms |
| 0 | Large | 0.46, 0.41 | 412 kB/s | 372, 603 kB/s | 4.5 / 28, 4.2 / 26 ms | 24, 17 ms |
| 40,000 | Large | 0.44, 0.40 | 423 kB/s | 747, 820 kB/s | 4.6 / 28, 4.3 / 25 ms | 18, 18 ms |
| 40,000 | Small, all of it outside the prefixes | 0.19, 0.20 | 1.1 MB/s | 144, 51 kB/s | 3.4 / 10, 3.5 / 11 ms | 12, 13 ms |

The disk writes a little more beside the other load, probably because only that load compacts. It had 35 MB resident when idle, and about 100 MB after the large rack.
With 200 MB under its prefix, it was ready 1.7 s after an empty start, and 0.12 s after a restart.

The upstream, at 40,000 writes a second and 1,000 more spread over a hundred prefixes:

| It feeds | Cores used | For each replica |
|---|---|---|
| Nobody | 1.61, 1.50, 1.59, 1.63 | |
| 100 partial replicas with no clients | 1.85, 1.82, 1.52, 1.76 | 0.15% of a core |
| The same, with 1,000 watches and keep-alives a second | 1.95, 2.01, 1.87, 1.95 | 0.4% |
| The same, with all watches outside, each request reading the history | 2.44, 2.60 | 0.9% |
| The same, with the recent keys shared | 2.06, 2.02, 2.04, 2.10 | 0.5% |

A hundred empty ones on two cores were all ready in 3 to 4 s.

## What went wrong

- **Outside watches first scanned the history, each for itself.** The guess was that a scan of the overlay is nearly free. It took 35% of the upstream's processor time. Requests that fell behind then read the file, and fell further:
  the median event took 10 ms in one run and 1.3 s in the next. With the keys of recent revisions read and sorted once (`watch/recentkeys.go`), it takes 8 to 9 ms in four runs.
- **An outside watch that started past the head was cancelled as compacted,** if the replica lagged behind the floor. It had been put in the head's cohort, to keep cohorts few. The history checker found it in the simulator, at seeds 121 and 141.
- **The view that is kept over a compaction left a purged value in the upstream's file.** A defragmentation now waits for it. Found by reading.
- **A write through it took 1.5 s when the leader went silent,** against the simulator's 1.3 s, in one seed of a hundred. The election took 0.9 s. It then waited 0.1 s for a second dial before it changed its route, and probably asked the silent voter, as its standby, about its write.
  Both are changed, and 131 seeds of that fault pass. But the seed did not fail again in eight runs before the change either, so the cure is not proven.

## Not done

It has not run on separate machines here, nor with TLS or many tokens under load. Crash points for the building of its file came with [its review](../../reviews/review-of-rounds-replies-and-partial-replicas.md).

## No certificate for its prefixes alone

A rack's machine is less guarded than a voter, so it should have a certificate that reads only its prefixes. That was weighed by reading, and not built. Checking the feed's prefixes against the certificate would be easy, and would close nothing:

- The replica passes its clients' reads and writes up with a name that it has checked itself, so it can claim root's.
- It holds the users and follows every login, to check rights without a round trip.
- The peer port has dozens of calls and streams, and none asks what kind of peer is calling.

A whole design needs a port of its own with a short list of calls, a role that bounds whatever name the replica vouches for, and rights that are checked without the users' secrets. It would also end the promise that clients need not know the prefixes.
Until then the manual states the limit. A rack that cannot be trusted should run `swapline proxy`, which is only a client.
