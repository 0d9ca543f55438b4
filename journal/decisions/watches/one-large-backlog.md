# One watcher's backlog: who was the limit

**Status:** current. [A later trace](a-read-ahead-that-leaked.md) found why real values gained nothing, and kept a larger outbox.

At 250,000 machines the Kubernetes fleet failed its gate on watch delay after every return, at 1.3 to 2 s against 1 s.
The returning replica owes one stream about 300,000 events with previous values, or 560 MB, and sent them at about 375 MB/s. A larger outbox and moving the stream had not helped.

## Which events are late

An event belongs to the moment at which its write was due. So the missed events are not judged at all. The late ones are those **written just after the return,** which wait behind the backlog.
If the backlog alone takes *T* seconds, that is the first (*T* − 1) / (1 − *a*) seconds of them, where *a* is the share of the stream's rate that new events take.
One watcher of five is affected, and the window is about 11 s. So 1% allows a *T* of about 1.35 s: **420 MB/s at 250,000 machines, 570 at 340,000 and 840 at 500,000.**
A quicker catch-up shortens the window, and so makes this gate harder.

## The stages

Timers at each hand-over, in a build that was not kept, on a quiet machine with 24 cores for the replicas. Files were in memory, with 20 s of history.
Each cell is the share of the time that one goroutine was not waiting for its neighbours, from 0.25 to 1.25 s after the return.

| Stage | Before, at 375 MB/s | Its limit, MB/s of events | Now |
|---|---|---|---|
| The lender's readers, six goroutines | 2.7 of 6 with real values; 1.4 with encrypted | Over 800 | 2.0; 0.5, at 430 to 490 MB/s |
| The line within a zone. The borrower reads, decrypts and checks it on one goroutine | 78% | **About 540** | About 900, by its share |
| The line between zones, from another run on a busier machine | Both ends waited | **About 360** | Half the bytes |
| The hub | 16% | Over 2,000 | |
| Framing, TLS and the socket, for the client | 50% | About 770 | The same |
| The load generator's loop | **94%,** of which 67 for this stream | **About 400** | See below |

So the load generator was the first limit, and the line stood just behind it. Each hid any gain at the other, and both hid the outbox.

## The load generator

One loop sent an eighth of the fleet's requests, and also read, decrypted, decoded and checked the watcher's events. The kernel and TLS were 43% of what it spent on those.
They now have a goroutine of their own for a watcher of everything (`lab/client/apart.go`). The loop makes every check as before, and opens the windows only as it takes the bytes.

That is how grpc-go is built: one goroutine reads and decrypts, and another decodes. `BenchmarkBacklog` in `lab/client` compares the two clients.
By a profile, clientv3's busier goroutine takes 0.9 ms for a megabyte, which allows about 1,100 MB/s on free processors. On four crowded ones, shared with the server, it took 250 to 360 MB/s, and the lean client 480 to 670 without its checks. The benchmark has not been run on a quiet machine.
The generator's loop takes about as long for a megabyte, and has only the two thirds of its time that its requests leave.

An API server also decodes each object, which no client here does. That would be slower than any of these, and is no work that a store can spare it.

| Also weighed | Outcome |
|---|---|
| A worker process for each watcher | Not built. It would lose the checks of events against the writes that their worker knows of, and still decrypt and check in turn, at 570 MB/s |
| Less traffic for the workers that have a watcher | Not built. It changes the workload |

## The line

Half of the bytes are previous values, and for most of them the borrower's old file has the very record. The request now names that file's revision.
The lender sends a 12-byte **referral** in place of any previous version that was live then, and the borrower fills those in on up to six goroutines.
Bytes on the line fall to 0.56 to 0.60 of the events'. The rest of the previous values were themselves written during the absence.

- It reads only what is in memory, since a slow disk may be why it is behind. After one miss it asks for whole events for 30 s, at the price of one more request.
- A record is named by its revision and place, which are the same in every file. Its key is checked too. Nothing depends on how either replica stores it.
- A lender of release 5 ignores the revision, and a borrower of release 5 sends none.
- With real values both replicas now read a base, so the work in all rises: 2.0 and 2.1 busy readers in place of 2.7, at a rate that is 15% higher. With encrypted ones it is 0.5 and 1.0 in place of 1.4.

| Also weighed | Outcome |
|---|---|
| Previous values as differences from the new ones | Not built. It does nothing for encrypted values, and leaves all reads with the lender |
| Records as they are stored, for the borrower to expand | Not built. It would send a tenth of the bytes, but an answer would depend on two replicas' having equal bases |
| Compression | Ruled out under TLS, where lengths would show what values have in common |
| Several lines at once | Not built. They would get round one goroutine and one TCP window, but not the bytes between zones |

## What each change gains

The share of events that were late, where 1% passes, and watch delay's p99. One run in each cell unless it has several, at 250,000 machines.

| With the old load generator | Real values | Encrypted |
|---|---|---|
| Before | 2.42%, 1.44 s | 1.57%, 1.21 s |
| Referrals | 1.67%, 1.25 s | 0.92%, 0.98 s |
| Referrals, 24 excerpts ahead and not 8 | 1.70%, 1.21 s | |
| The same, and an outbox of 4 MiB | 1.68%, 1.25 s; 1.28%, 1.08 s | 1.49%, 1.18 s |
| Those larger buffers, with no referrals | 0.87%, 0.97 s | |

The load generator slept for under 10% of the time in all of these, so they mostly show how its speed varied. The larger buffers were not kept.

**With both changes,** three runs with encrypted values, on the disk and with a minute of history (c51ccbc1), passed this gate twice. The third had 1.13% late, and a p99 of 1.08 s.
So the margin is small. The reader's gain by itself was not measured in a fleet.

**With real values the gate still fails:** 1.51 to 1.61 s, with 2.5 to 2.8% late, in [three runs](../../measurements/fleets-at-250000-again.md) on the disk with a minute of history. That is no better than before either change,
and worse than referrals alone gave with files in memory. Those runs had no timers, so the limit is not known. The next trace should look at these:

- Whether referrals were used at all. One page that is not in memory ends them for 30 s, and only a debug message says so.
- The six readers on each side, since real values take two reads on the borrower, and ext4 may be slower than memory.
- Which zone the lender was in. It was the borrower's in every timed run of the tables above, but for the one row that says otherwise.

## What stands in the way of more machines

Steady figures on the quiet machine, with the old load generator. Files were in memory, with 20 s of history. One run each, but six at 250,000 with real values and three with encrypted.

| Machines, values | The replicas' cores, of 24 | Read p99, ms | Write p99, ms | The applier: busy by the clock; on a processor | Gates that failed |
|---|---|---|---|---|---|
| 250,000, real | 13.3 to 13.8 | 18 to 20 | 43 to 45 | 42% | Watch delay after the return, in five of six |
| 340,000, real | 16.8 | 30 | 65 | 57%; 46% | Watch delay after the return. The read p99 was then 50 |
| 420,000, real | 19.7 | 78 | 967 | 74%, and 85 to 98% in a wave; 52% | Steady reads and writes |
| 250,000, encrypted | 11.8 | 14 to 15 | 34 to 38 | | Watch delay after the return, in two of three |
| 340,000, encrypted | 14.1 | 25 | 53 | 45%; 38% | Watch delay after the return |

- **One stream.** Framing, TLS and the socket allow about 770 MB/s on one goroutine, and the generator's loop an estimated 600 to 700. This gate needs 570 at 340,000 machines, and 840 at 500,000.
- **The applier, from about 400,000.** A write takes 7 µs of its processor, and 9 to 10 by the clock. A wave at 420,000 brings 92,000 writes a second. What it waits for was not traced.
  Its largest parts are the overlay's tree (a fifth, with its prefetching) and drafts that it makes again (a seventh, for 3 to 8% of the writes). Neither was changed.
- **Processors.** With real values, drafts take 14 to 15 µs for each write on each replica, which is 5.75 cores at 420,000. Over half is finding and reading two records.
  A cache of the heartbeats' records and bases would save an estimated 9% of all cores, for 180 MB on each replica. That would not reach 500,000, and was not built.
- **Beside many keys.** One run had 7.2 million keys in 7.2 GB, five replicas in memory, and other work on half of the machine. At 250,000 its write p99 was 98 ms, and 104 after the return. Only watch delay failed, at 1.44 s.
  Applying and previous values cost about what they do with a million keys. So the earlier 1.5 s beside 20 million probably came from that run's disk and host. The full size was not run again.

## Wrong guesses

- **That the generator was not the limit,** since a profile had its worker at 0.6 of a core. That run's lender was in another zone, and the line was the limit there. Only timers on both sides of each hand-over told the cases apart.
- **That the lender's reads were,** as [the entry on differences](../writes/differences.md#what-stands-in-the-way) says. They cost 11 µs an event, but its readers were never waited for.
- Three traces were lost to other work on the same machine. The applier then took 18 µs of the clock for a write that took 8 of its processor.
