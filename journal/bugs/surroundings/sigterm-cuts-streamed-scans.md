# SIGTERM cut streamed scans and backups after 200 ms

**Status:** fixed.

**Found by** a model-run test of the clients.

**How it showed.** Two of six scans ended with `server stopped`, well inside the 5 s for calls in flight.

**Cause.** They were on the list of streams that never end by themselves.

**Fix.** A stop spares them, and the watches that it is moving. They have the 5 s.

**Cost.** A stop can take those 5 s more often.

**Test.** `TestAStopLetsAStreamedScanFinish` failed without the fix.
