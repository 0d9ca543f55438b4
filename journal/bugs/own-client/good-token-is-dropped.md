# A move while the issuer was down cost a lease and its watches

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** The client had a JWT that was good for an hour. `Token` failed for 12 s, and its replica stopped.

**Cause.** Each stream asked for a new token, and took a failure for the store's refusal.

**Fix.** A stream waits 200 ms for a new token, and then uses the last. If a replica refuses that, it waits for the issuer. A client that has never had a token still gets the error at once.

**Cost, and what lost.** A `Token` that hangs adds 200 ms to a move.

**Test.** `TestALeaseMovesWithTheLastTokenWhileItsIssuerIsDown`, `TestAWatchWhoseTokenHasEndedWaitsForTheIssuer` failed without the fix.
