# Electing a leader quickly, and only when needed

## The problem

Writes should resume within 400 ms of the leader's death, and there should be no needless election in an hour of load.
One timeout cannot give both. Raft waits between one and two election timeouts, so 400 ms needs a timeout of about
150 ms, and a replica under load can be held up for longer than that.

## Options

These were weighed by argument. Only the chosen one was built; its figures are in
[performance](../docs/performance.md).

- **A short timeout.** Every long scheduling delay on the leader becomes an election.
- **Keep the one-second timeout, and use the kernel's evidence.** When a process dies, its connections close at once.
  A follower that sees the leader's link close forgets the leader, so that it will grant pre-votes, and stands itself.
  If the leader is alive and only that link broke, the others still hear it and refuse the pre-vote, so nothing happens.

Four followers that all stand at once split the vote and then wait out a whole timeout. So they stand in order of ID,
50 ms apart, and stop as soon as the term moves. The same routine gives a new or restarted cluster its first leader in
about a tenth of a second.

A leader that loses power or is paused closes nothing, and takes the ordinary one to two seconds. Lease clocks stop
after three missed heartbeats, so that wait ends no lease.

## A leader with a dead disk

Heartbeats do not touch the disk, so such a leader stays in office. Here it even goes on committing, on the followers'
syncs, until its overlay fills. It hands over after two election timeouts, and only to a follower that has got further.
Without that second condition, five replicas on one stalled disk would pass the lead round in circles.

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
[fixed](large-file-swap.md) too.
