# A token that had ended opened a lasting watch at a voter that heard late

**Status:** fixed.

**Found by** a model-run test of [the fix for a replica that is cut off](ended-token-opens-a-watch-at-a-cut-off-replica.md), by reading, and then shown on real processes.

**How it showed.** A voter got its peers' messages steadily, but 1.5 s late. A token that the leader had just refused as expired opened a watch there, in 3 runs of 3. A watch outlives its token, so that one lasted.

**Cause.** A replica that seemed to be following judged tokens by its own file. Two earlier fixes each named one more case in which it could not, and no such list is complete.

**Fix.** Every new watch with a token is judged by a linearizable read. The two cases are deleted.

**Cost.** A round for each such watch, and a stream opens its watches one at a time. On a busy machine, 5,000 on one stream took 1.9 to 4.0 s, against 0.04 to 0.07 s, three runs each.
Streams share rounds, and watches by certificate or without authentication take none.

**Test.** `TestEndedTokenOpensNoWatchAtAVoterThatHearsLate` (lab/scenarios) failed without the fix.

## The cost was a regression

It had been timed on one machine only. With voters 20 ms apart, 2,000 watches took 46 s to resume, and three quarters of them were compacted meanwhile.

Now a round that finds a stream's token live serves that stream's creates for the next 100 ms. The create has just used the token, so it cannot expire that soon, and a change of password still ends the watch.
The time counts from the round's end. From its start, a round trip of over 100 ms would gain nothing.
`TestAStreamsCreatesShareRoundsOnlyWhileTheirTokenIsKnownToLive` failed without that.
