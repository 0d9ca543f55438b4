# A new watch hung at a replica that borrowed events but got no read index

**Found by** a model-run test of clients, which timed new watches at replicas with faults.

**How it showed.** A voter lost only its link to the leader, while writes went on. Its open watch heard over 800 events in 20 s. A new watch heard nothing,
got no error, and was not moved, though Go's client had another endpoint.

**Cause.** Borrowed events put the present ahead of the file, so a new watch was judged by a linearizable read, which failed at every try.
The events also counted as service, so no stream was moved.

**Fix.** If that read fails, a peer is asked without a round. Its word counts if it allows the watch from a state that covers the present,
and the replica's first read index, which stands for what it showed before its start.

Moving the stream was the other way. It was not tried, as it would silence the open watches of a client that has only that endpoint.

**Cost.** One more call to a peer for each try that fails.

**What is left.** A denial still needs a linearizable read. So a forbidden watch waits there until the link is back, and so do later requests on its stream.
The same goes for a watch that a client other than Go's starts past the present. `TestForbiddenWatchEndsAtAVoterThatHasLostItsLinkToTheLeader` shows the first, and is expected to fail. No fix was tried.

**Test.** `TestNewWatchAtAVoterThatHasLostItsLinkToTheLeader` failed without the fix. Its second case failed with a first fix, which asked only once the file had caught up.
