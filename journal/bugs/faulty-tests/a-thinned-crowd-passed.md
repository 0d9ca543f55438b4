# A run whose crowd the load generator had thinned could pass

**Status:** fixed.

**Found by** a model-run review of the benchmark, and a separate load generator that missed where this one held.

**How it showed.** On eight cores the generator dialled the direct fleet's 30,000 reconnections 3 to 4 s late, so the servers met half of the planned rate. The run was "held", with a warning below the gates. In a dark zone its timers were once 45 s late.

**Cause.** A worker that is behind sends reads and writes first, so that its own work is not in their latency. Timers and unread streams gave way until they were eight times as late as the requests, with no bound, and dials got one turn in 20 ms. Only the wait of a dial in the backlog was looked at, and only for a warning.

**Fix.**

- Timers, streams and dials give way for at most 250 ms (`lab/client/ready.go`).
- Each dial is timed from when it was planned: its timer, the backlog, and the time for which the server's parts of the handshake lay unread. So is each resumed watch.
- A run is void if 1% of those are over 500 ms late, or any timer 4 s (`lab/bench/void.go`). It has then not passed, and its last line says `VOID`.

**Tests.** `TestARunIsVoidIfTheLoadGeneratorThinnedItsCrowd`, and `TestTimersAndDialsGiveWayToLateRequestsOnlyForAWhile`, which replaces a test that demanded the unbounded rule.

**Cost.** Runs in which tens of thousands of clients dial in one instant, as after a power cut, are now void unless the load has the cores for that. Their figures are still printed. A generator that is short of cores now shows it in the requests' latency too.
