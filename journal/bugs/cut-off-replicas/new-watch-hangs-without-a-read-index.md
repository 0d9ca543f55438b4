# A new watch hung at a replica that borrowed events but got no read index

**Status:** fixed.

**Found by** a model-run test of clients, which timed new watches at replicas with faults.

**How it showed.** A voter lost only its link to the leader, while writes went on. Its open watch heard over 800 events in 20 s. A new watch heard nothing,
got no error, and was not moved, though Go's client had another endpoint.

**Cause.** Borrowed events put the present ahead of the file, so a new watch was judged by a linearizable read, which failed at every try.
The events also counted as service, so no stream was moved.

**Fix.** If that read fails at a voter, it asks a peer for a read index, as a read replica would, and has the same peer judge the watch at that index.
The verdict is linearizable, so a denial counts too. Both releases answer these calls.

The first fix asked a peer with no read index, and took only its consent. A forbidden watch then still waited, with all later requests on its stream,
and so did one that a client other than Go's starts past the present. Moving the stream was not tried, as it would silence the open watches of a client that has only that endpoint.

**Cost.** Two more calls to a peer for each try that fails.

**Tests.** `TestNewWatchAtAVoterThatHasLostItsLinkToTheLeader` failed with no fix. `TestForbiddenWatchEndsAtAVoterThatHasLostItsLinkToTheLeader` and
`TestVoterThatHasLostItsLinkToTheLeaderJudgesWatchesByTheNewestRights` failed with the first.

A model-run test of the fix, which also wrote the second, cut links 54 times among five voters, with read replicas or with peers of either release, and ended 464 users' rights in four ways.
Of 6,160 new watches none heard a later event, opened at a replica that had shown one, or was refused too soon.
