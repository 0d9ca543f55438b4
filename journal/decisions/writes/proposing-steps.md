# Proposing steps, and one window for every kind of entry

**Status:** current.

[Jobs](jobs.md) has the state machine's half. This is the leader's, and what it let us delete: the forecast, the relay, token reserves, keep-alives set aside,
the search for inherited commands, and the leader's half of the barrier.

## How fast to step

A million keys went by deletion, revocation and expiry. Three voters, a read replica and the clients shared four cores of a busy machine. Each replica got a read,
a keep-alive and a login every 20 ms (`TestNoReadKeepAliveOrLoginWaitsForAJob -crowd 1000000 -job-wait 250ms`). Each row is the worst of the three endings.

| Steps in a round | Read | Keep-alive | Login | The job |
|---|---|---|---|---|
| Four | 296 ms | 133 ms | 444 ms | 9 to 11 s |
| One | 161 ms | 97 ms | 200 ms | 11 to 12 s |
| **One, then a rest of half as long, up to 10 ms** (two runs) | 92, 113 ms | 76, 84 ms | 144, 143 ms | 12 to 16 s |

An expiry's time includes up to 3.5 s of its TTL. A login is a read and then a commit, so it waits twice. We chose the last row, at the price of a longer wait for other writes.
That price is real: one entry took 3 to 4 s for a million keys, though on a state machine with two cores to itself. Where a commit takes over 10 ms, up to four steps share one.

## The window

Two outages had one cause. Keep-alives passed a full window for nothing, and the forecast answered them before they were applied, so nothing bounded them. A role's deletion
counted as 4 KiB and scanned every user. Now each command's cost comes from its work, and nothing is answered before it is applied.

| | Longest time without a read, before | After |
|---|---|---|
| 600,000 leases renewed as fast as the answers come | 25 s | 0.3 s, at 61,000 answers a second |
| 1,000 roles deleted at once among 100,000 users | 10 s | 0.08 s; 699 of the calls failed, as the window lets a write wait only 3 s |

Keep-alives have room of their own, so that writes cannot starve them. It also counts those that are not yet committed. So 50,000 a second need a commit of under 330 ms.
Past that they are late, and leases age slowly.

## A flusher that hangs

The forecast had also covered an applier that waits for a full overlay. Without it, large writes under a leader whose flusher hung kept a keep-alive waiting for 1.8 s, in two runs of two.
Go's client gives a lease of 2 s up after 1.3 s. Pausing only the steps would not have helped. So the window admits no write that could take the overlay's last 6 MiB
(`TestLeaseOfTwoSecondsOutlivesALeaderWhoseFlusherHangs`).

## Replies through followers

A forwarded batch has one answer. If that carried every reply, a flood would need the memory for all of them at once, and a job would hold up the results beside it.
The follower could read the reply from its own file, but a compaction or a swap may come first. So a hop holds any reply that is large or late, and the asker fetches it once its client has room.
300 writes with replies of 2 MB all got theirs, at a leader, a follower and a read replica.

## Logins that queue

A slower lease clock only put the loss off, and a read replica had no say. Now a replica at which holders of tokens without a proof queue for bcrypt tells every member, and no lease expires until 2 s after.
Each such token counts only until its first hash, so a guesser cannot keep leases alive. We rejected answering a login before its hash. Go's client still gives a lease up after a TTL of silence.

## What a rolling upgrade lacks

Below version 4 there are no jobs. Keeping the remedies for that time meant keeping all of them. An upgraded leader refuses a command of over half a second instead.
A limit of a quarter of a second would have refused 5,000 keys of 4 KB.

- An expiry cannot be refused, so one of over 130,000 keys waits for version 4. A late lease loses nothing, while applying it whole could lose others (`TestHugeLeaseExpiresDuringAnUpgrade`, open).
- Under a leader of the third release, a first login at an upgraded replica waited for a long write. That and two more losses [brought some remedies back](../../bugs/long-commands/old-leaders-long-write-costs-leases.md).

## Mistakes

- The first huge deletion on real processes made every applier spin. A step looked ahead at all the keys that were left, called itself long, and was flagged and tried again for ever. A step now has no such limit.
- Sending upkeep through the window also sent it through the check that refuses writes in a dispute. So no audit could settle one. `TestTwoThatDifferSaySoWhileTheThirdIsDown` caught it.
- To make a job last, a test first raised the round trip to 300 ms. Its backup and swap then took 53 s, and the faults missed the job. It has 80 ms now, and logs whether they met it.
