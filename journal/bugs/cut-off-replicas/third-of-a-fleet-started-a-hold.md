# The death of a third of a fleet started an automatic hold

**Status:** fixed.

**Found by** a model-run test of [an earlier fix](hold-missed-a-fleet-that-reconnected.md). Of 360 machines, the 120 with leases of 5 s died, and all leases were held for 15 minutes.

**Cause.** The census guessed which connections were former ones: for each that was heard or silent, it left out one that was not yet due. Those were live machines with long leases.
The same guess missed a fleet that had reconnected twice.

**Fix.** A connection is left out only on evidence: one of its leases has moved to another connection (or, [at first](ended-leases-hid-live-machines.md), run out), and it has renewed none since.
That way had been turned down because a restart forgets the moves. But the file names each lease's first connection, so the first renewal after a restart shows the move again.
A restarted voter also takes each lease's connection from the leader, with its timer, in fields that earlier releases ignore.

**Cost.** With `--lease-hold`, one more map lookup for each renewal. A connection whose leases are all long, or were revoked, counts as a machine until one is due, as the manual defines it.
So does one that only a move ties to its machine, if every voter has restarted at once since and the leases began on different connections.

**Tests.** `TestAThirdOfAFleetExpiresThoughHalfHaveOnlyLongLeases`, `TestAFleetThatHasReconnectedTwiceIsHeld`, `TestAFleetThatReconnectedBeforeTheLeadersRestartIsHeld`, `TestALoanTellsARestartedVoterOfEachLeasesConnection`.
The older tests of a reconnected fleet never renewed the short lease on the former connection, so two of them asked for opposite answers to one log. They now do.
