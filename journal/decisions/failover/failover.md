# Electing a leader quickly, and only when needed

**Status:** current.

## The problem

Writes should resume within 400 ms of the leader's death, and there should be no needless election in an hour of load.
One timeout cannot give both. Raft waits between one and two election timeouts, so 400 ms needs a timeout of about
150 ms, and a replica under load can be held up for longer than that.

## Options

These were weighed by argument. Only the chosen one was built; its figures are in
[performance](../../../docs/performance.md).

- **A short timeout.** Every long scheduling delay on the leader becomes an election.
- **Keep the one-second timeout, and use the kernel's evidence.** When a process dies, its connections close at once.
  A follower that sees the leader's link close forgets the leader, so that it will grant pre-votes, and stands itself.
  If the leader is alive and only that link broke, the others still hear it and refuse the pre-vote, so nothing happens.

Four followers that all stand at once split the vote and then wait out a whole timeout. So they stand in order of ID,
50 ms apart, and stop as soon as the term moves. The same routine gives a new or restarted cluster its first leader in
about a tenth of a second.

## A leader that goes silent

A leader that loses power or its network closes nothing, and that is the usual way to lose one. It cost the ordinary one to two seconds. Lease clocks stop
after three missed heartbeats, so that wait ended no lease, but nobody had a linearizable read.

| Option | Verdict |
|---|---|
| A shorter election timeout | Raft waits up to twice the timeout, counts only its own messages as signs of life, and would also shorten the leader's check for a majority. Not built |
| Followers probe the leader once it is late | It adds a message and proves no more than the heartbeat's absence. Not built |
| Followers tell each other whom they suspect | The pre-vote already is that count: a voter that still hears the leader refuses. Not built |
| Reads that need no leader, from a majority's last indexes | Under writes some voter always has an entry that only a new leader can commit, so the read waits for the election anyway. Not built |
| Each voter treats a silent link as a closed one | Chosen. No new message, so it works beside the first release, once a majority has it |

- **Any byte counts as life,** as do bytes that lie unread. A heartbeat can wait behind megabytes of entries on a slow link.
- **The limit is 200 ms past the heartbeat's time,** so 300 ms after the last byte. An idle leader that stops for 199 ms just before a heartbeat leaves a gap of 299 ms.
- **It grows to three times the worst lateness of the last minute,** plus four round trips and two slow syncs. A voter goes on watching after it has given a leader up, so a mistake
  makes it patient with the next leader too. The price is that a failure within a minute of a long stall costs the old timeout. The factors were not tuned by measurement.
- **A leader's first election timeout in office is exempt.** Its heartbeats may be set further apart than this voter's, and elections cannot chase each other.
  Both this and the growth now stop at two fifths of that timeout: see [riding out failures](riding-out-failures.md) and [late writes](late-writes-after-a-failure.md).
- **Silence is counted in steps of 20 ms, and a step counts for 40 ms at most,** so a voter that was paused blames nobody. Nothing runs while heartbeats are on time.

The table has the time from SIGSTOP of an idle leader until a follower answered a linearizable read, on a shared machine with more runnable threads than cores. The two ran side by side, 15 times.

| | Least | Median | Most |
|---|---|---|---|
| With `--election-timeout 1000`, three voters | 1,131 ms | 1,333 ms | 1,745 ms |
| The default, five voters | 233 ms | 300 ms | 321 ms |

Under load, five replicas and the load generator shared seven cores of that machine, with 100 MB of data and 2,000 clients. Each row is one run.

| Run | Times that a voter gave the leader up | Elections | Longest linearizable read |
|---|---|---|---|
| A fifth of the rates, through a swap | 0 | 0 | 59 ms |
| Twice the rates for 30 s, of which 40% were answered in that time | 0 | 0 | 18.7 s, behind a load generator that was as late |
| A fifth of the rates, and the leader goes silent in the swap | 4, each after 301 ms | 1 | 394 ms with its retries, and 448 ms for a write |

Ten seeds of torture, 15 s each, passed with 71 kills, 74 partitions and 66 pauses. The tests of slow and hung disks passed unchanged, but I did not count the elections in them.
The full load, an hour of load and a real power cut were not run, so rare needless elections are not ruled out.

Reads that wait move when the leader is forgotten, and so do writes that have not left. A write that was sent to the silent leader, or is waiting for a connection to it,
waits until that call's link is given up, about a second. The first kind then has an unknown outcome.

### The fate of a forwarded write: not built

This is the design that I would build. It needs a new kind of call and of log entry, so it waits for cluster version 2.

1. The forwarder gives each batch an ID, made of its boot number and a counter, and names the term of the leader that it sends it to. A leader proposes it only in that term, checked under raft's lock,
   and the ID goes into the entries. A read replica's batch keeps its ID through every hop.
2. The forwarder registers the ID with its own applier before it sends. Results are deterministic, so if it applies those entries it has them without the leader's reply.
3. Once it applies an entry of a later term without having met the ID, the batch can never commit, since terms only rise along the log. Then, and only then, it is sent again under a new ID.
   A batch is several entries and a prefix of them may survive, so the fate is decided for each command.
4. The proof needs every entry since the send. A replica that installs a file meanwhile has a gap, and asks a peer, which keeps the last few seconds' IDs and results and the index
   from which that record is whole. If no peer's record covers the gap, the outcome stays unknown. A read index is no substitute: it can be below the commit index.
5. The leader's own clients need the same, since a deposed leader's proposals may be committed by the next.

Steps 1 to 3 would do for every replica that is not swapping. It was left out because a mistake applies a write twice, and there was no time for the torture runs that it needs.

## A leader with a dead disk

Heartbeats do not touch the disk, so such a leader stays in office. Here it even goes on committing, on the followers'
syncs, until its overlay fills. It hands over when [the judge](one-judge.md) finds it stalled beside a voter that is not.
Without that comparison, five replicas on one stalled disk would pass the lead round in circles.

## Slow disks

A vote costs two syncs in a row: the candidate's, and then the voter's. With syncs of 1.2 s, puts worked, but a dead leader was never replaced. etcd's election
clock stops during its own sync, by accident of its loop. Ours ran, so each candidate gave up before its votes came.

- **A timeout that grows with the measured sync** was the first idea. After a disk had hung for 30 s, a failed vote would then wait a minute for the next. Not built.
- **The clock stands while a vote is being synced,** here or, by their reports, at so many voters that no majority is at rest. It needs no estimate, and ends with the sync. Chosen.
  My first version also held the first campaign behind any sync, which would have slowed every failover under load. A unit test caught it.
- **A refusal no longer restarts the campaign at once.** In a split vote it arrives a whole sync before the grants, and standing again threw those away.
- **Pre-votes are answered without a sync.** The first two changes elected everywhere, but lost the first term in most runs. Answers that waited behind an unrelated sync all came
  at once, so voters that had taken turns stood together.

Every `fsync` and `fdatasync` was delayed with `strace -e inject`, on idle clusters at the default timeout. The table has the seconds from killing the leader until there was another,
in three runs, or one for 16c61bb. "None" is none in 60 s.

| Syncs of the survivors, s | etcd 3.7.4 | 16c61bb | The clock stands | And pre-votes at once |
|---|---|---|---|---|
| 1.2, 1.2 | 3.1-10.6 | None | 2.4-6.2 | 2.5-2.8 |
| 1.2, 1.2, 1.2, 1.2 | 3.2-12.8 | None | 2.5-5.3 | 2.5-2.7 |
| 2.3, 2.3 | None | None | 4.6-11.6 | 6.8-6.9 |
| 0, 1.2 | 2.6-2.7 | None | 4.4-5.2 | 1.8-1.9 |
| 0, 2.3 | 6.3-6.4 | None | 8.6-8.8 | 3.9-4.0 |
| 0.6, 1.5 | 3.3-5.3 | None | 6.1-6.7 | 2.4-2.9 |
| 1.2, 2.3 | None | None | 10.4-11.0 | 4.6-5.1 |
| 0, 0, 1.2, 1.2 | 2.6-9.2 | 19.9 | 5.5-6.2 | 1.4-1.9 |
| 0, 0, 1.2, 2.3 | 4.0-8.3 | 57.2 | 4.3-5.0 | 1.8-2.6 |

The first put after that took two syncs. In three of the last column's 27 runs, all on uneven disks, a second term was needed and the put took 4.8 to 6.9 s.

## "No leader" in the middle of an election

The quick election has a cost that etcd's slow one does not. Followers forget the leader within a millisecond of its death, just as its clients reconnect to them, so watches
that require a leader were ended. Keeping the dead leader's ID for a while would have sent requests to it. Instead the error waits until there has been no leader for an election
timeout, and a read that runs out of time before that is told that it timed out. Clients retry either error, but only one makes them rebuild their caches.

## A replica that is only busy

One run at twice the full load had an election, and its logs were not kept. In a Go process that is short of
processors, a goroutine woken by a timer runs next on its processor, while one woken by a socket joins the global queue
behind every runnable handler. So election clocks run on time while heartbeats lie unread.

- **A longer timeout under load** would slow the replacement of a leader that loses power just when it matters.
- **Skipping late ticks** does not help, since the ticks are not late.
- **Asking the kernel.** If a peer has not been heard for two heartbeats, the tick looks whether its socket has unread
  bytes, or a frame is being handled. If so the peer is alive: a follower skips the tick and answers for itself, and a
  leader counts that follower as active. Chosen (`4b67595`). It moves only timers, on which no answer depends, and a
  killed leader's closed connection still starts an election at once.

This rests on reading the scheduler and on two deterministic tests. I could not bring the election back on the old code:
not at twice the full load on 22 cores, nor with five replicas on three cores and 30,000 writes/s offered. That run's
election may instead have been a hand-over from a leader whose applier had stalled behind compaction, which is
[fixed](../swap/large-file-swap.md) too.
