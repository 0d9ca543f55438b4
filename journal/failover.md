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
