# Node's reads failed when one of its three endpoints was cut off

**Status:** fixed.

**Found by** a model-run test of [an earlier fix](node-shut-out-by-a-pause-of-the-leader.md). Of about 600 reads, 3 to 30 failed, and none on f7ed10af.

**Cause.** To keep the client's circuit breaker closed, a replica refused reads with a code that the client does not repeat. It did so even when it was the only one to miss the leader.

**Fix.** It uses that code only on evidence that the others are no better off, as when it hears most voters and none of them hears a leader. Otherwise the client repeats the read elsewhere.

**Cost.** A client whose only endpoint is cut off opens its breaker for 5 s, as on f7ed10af.

**Test.** `TestNodeReadsMoveOnFromAnEndpointThatIsCutOff`. `TestAPauseOfTheLeaderDoesNotShutNodeOut` guards the other side.
