# The race detector crashed in the client's tests

**Status:** fixed.

**Found by** a full run of the checks. The package died after a second with `ThreadSanitizer: CHECK failed`, and reported no race.

**Cause,** by reading. Go runs the timers of a `synctest` bubble on one shared context of the detector (golang/go#78156). A channel timer that is already due is run by the goroutine that reads it, so two can use that context at once. A test with a crowd of clients has many such timers, some of them gRPC's.

**A try that fell short.** With no timers of zero in the client, 4 runs of 12 still crashed, where 10 had. It was taken out again.

**Fix.** Under the race detector, the bubbles of the client and the proxy run on one processor (`waittest.Bubble`), as the simulator's do. None of 20 runs crashed. Their limits and loads are the same, and without the detector they use every processor.

**Test:** `TestOneReadReplicaDrawsNoMoreClientsThanAVoterHad`, under the race detector.
