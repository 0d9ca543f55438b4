# A stored byte could stand for a thousand

**Status:** fixed.

**Found by** a model-run test of the limits on release 6. An audit hashed 12.6 GB from a file of 33 MB, a backup of 12 MB exported as 627 MB, and a follower replayed 25 MB of log for 24 s.

**Cause.** The quota and the log go by stored bytes. Audits, restores, exports, replays, partial replicas and watchers work on whole values. A rewrite of 64 KiB could be stored in 60 bytes, so a file at the default quota could stand for over 10 TB.

**Fix.** A difference [holds a 32nd of its value](../../decisions/writes/differences.md#a-bound-on-the-ratio) itself, in the log and, from cluster version 7, in the file. Every limit on stored bytes now bounds the work too.

**Cost.** A rewrite of a large value that changes almost nothing takes 3% of it, where it took 0.1%. History that release 6 wrote stays as it is until it is compacted.

**Tests.** `TestAStoredOrLoggedByteStandsForABoundedNumber`, `TestADifferenceIsBoundedOnlyFromVersion7`, `TestALargeValueKeepsItsBaseThoughItsLengthVaries`.
