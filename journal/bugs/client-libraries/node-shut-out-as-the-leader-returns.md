# Node's client was shut out just as a paused leader returned

**Status:** fixed.

**Found by** CI, where `TestAPauseOfTheLeaderDoesNotShutNodeOut` failed once. Only the end of its output was kept. The same script, with pauses of 700 to 940 ms on busy cores, then failed 2 runs of 120.

**Cause.** A replica spares that client's circuit breaker only [if the other replicas miss the leader too](node-reads-did-not-fail-over.md), and it asked that of the moment of the refusal.
A read whose time ran out as the leader came back met a healthy verdict, and got `Unavailable`. That was the client's third counted failure. In all 120 runs, only the two failures had a refusal under a healthy verdict.

**A wrong guess** was that the evidence came too late for the first refusals. It can take 425 ms, and they come at 440, but no run showed that.

**Fix.** The monitor remembers when it last saw most voters with no leader, and the refusal asks whether that was while the read waited.

**Test.** `TestAnElectionIsRememberedOnceTheLeaderIsBack`, and the unchanged test above.
The script then passed 300 runs of 300. The unit test checks only the monitor, and was never seen to fail.
