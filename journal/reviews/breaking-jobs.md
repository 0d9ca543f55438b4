# Trying to break jobs

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A model that had written none of the code tested [jobs](../decisions/writes/jobs.md), [the window](../decisions/writes/proposing-steps.md) and [the lease clock](../decisions/leases/lease-clock.md) against the manual.
It found no wrong answer and no job that hung. Most finds have one cause: other writes wait for a job, and their waiting is not free.

## The promises, and the checks

Three voters, a read replica and etcd's Go client shared four cores. Each round took away 150,000 to 700,000 leased keys, by a deletion with or without
previous values, a transaction with a wide comparison and three counts, a revocation or an expiry. Clients at every replica recorded their calls.

| Promise | Check | Result |
|---|---|---|
| Nobody sees a part of a job | Each get, page and count shows all keys or none, as its revision demands. No read is older than one that ended before it | Held |
| Events and replies are those of one entry | A watcher at each replica gets every key once, in order, in one revision, with its previous value. The reply has that revision and the right counts. Hashes agree | Held |
| A confirmed write stays, a refused one has no effect, and none applies twice | Every put has a key of its own | Held |
| A backup holds no half | Two were taken during a job and restored | Held: no key was left |
| A job ends, and leaks nothing | Writes go on, and a compaction leaves under 3 MB in use | Held. Pins were not counted |
| A renewed lease of 3 s stays | Four holders, with two endpoints each | Held, but for one whose endpoint was paused for 3 s. Its client set no pings, and that case is not promised |
| No read, keep-alive or login waits | The longest of each | Under 250 ms at light load with TLS and logins. Pages took up to 680 ms while two clusters shared the cores. Broken under a write load |
| A planned stop fails no request | SIGTERM to the leader | Broken |

The faults came in mid-job: the leader killed, paused, cut off, moved and stopped; a follower killed, wiped and cut from the leader; the read replica wiped;
all killed; a defragmentation; a compaction; and a quota small enough to shed history. The space alarm was never raised, so that is untried.

## Finds

**Waiting writes took every call.** At 4,400 puts a second, one replica's share of a large fleet, its 32,768 calls were gone 7 s into a job of 13 s.
It then refused 125 of 382 gets and 125 of 379 logins, and a keep-alive had no answer for 5 s. The earlier tests had no writers that go on without an answer.
Now at most 15,000 of a replica's clients' writes wait for a job, which is also under a connection's 16,384. The same run then refused no read or login,
and its longest keep-alive took 0.6 s with the cores full. The price is more refused puts: 44,000 of 88,000, where it was 25,000 of 83,000.

**They took the memory of grants too.** With a limit of 256 MiB, 17% of the grants were refused, though a grant does not wait for a job. Each lane now has accounts of its own.

**Each keep-alive walked past all of them.** The window had one list. Behind 50,000 batches a keep-alive held its lock for 426 µs, and so did every batch
that came or left. With a heap for each lane it is 0.4 µs (`BenchmarkKeepAlivePassesWritesBehindAJob`).

**A grant that waited for the quota waited out a job** that began meanwhile, since the quota decides nothing during one. It now goes on when the job begins.
We had feared that such grants hold room that steps need. By reckoning they do not: the job's own entry needed half of the window, and a round of steps needs no more.

**A heavy batch ended as unknown.** Of 1,000 role deletions at once among 100,000 users, 524 were refused and 269 timed out, of which 67 had been applied.
A batch that always found room went on piece by piece, until the replica that had forwarded it gave up on all of it. The rest of a batch is now refused
after 3 s, and every failure in that case is `too many requests` with no effect. Sent 16 at a time, all deletions succeed.

**A planned stop failed writes at every replica.** The old leader passed the waiting writes on to the new one, and exited after 7 s while they still waited.
Giving them back to their senders would not have saved its own clients' writes, or the job's reply. A stopping replica's waits now count from the end of the job,
for up to 18 s, so that a stop fits in the 30 s that Kubernetes allows. Behind a longer job, the writes still end as unknown (`TestStoppingTheLeaderEarlyInAVeryLongJobFailsNoWrite`, open).

The first test of that failed with the fix too. It was meant to take 10 s, but a delay that is added to running links gets one step in a round, not four, and its job took 35 s.

## Left as it is

`TestRepliesOfAFloodOfWritesAllArrive` takes 5 s on four cores. With four copies on those cores, five of eight runs failed, since a reply waits only 7 s for memory.
