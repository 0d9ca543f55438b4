# A stop took over 30 s on a very slow disk

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** With syncs of 9 s, a stop took 34 s.

**Cause.** Each wait had a limit, but the last syncs had none.

**Fix.** The process exits with an error after 29 s. That equals a crash, which loses nothing.

**Test.** `TestAStopEndsWithin30sThoughTheDiskTakesLonger` (cmd/swapline) covers the limit, not a real disk. It came with the function, so it was not seen to fail.
