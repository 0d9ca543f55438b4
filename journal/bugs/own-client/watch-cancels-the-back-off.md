# In an outage, one watch cancelled the back-off of dials

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** An agent made 200 connections in 30 s, against 10 with no watch.

**Cause.** A replica with no majority confirms a watch, and that reset the count.

**Fix.** Only an answer that needed a majority resets it, or six seconds with no dial.

**Cost, and what lost.** None.

**Test.** `TestAWatchDoesNotHurryTheDialsInAnOutage` failed without the fix.
