# A finished scan of the second release kept its pin at a newer peer

**Status:** fixed.

**Found by** a model-run review of the fixes to scans, in a cluster of both builds.

**How it showed.** A replica of 1a11b0e finished two scans through a peer of this build. That peer then swapped its file, and still had the old one open 12 s later. With any other pair of builds it had not.

**Cause.** Since [the fix for a short cut](forwarded-scan-lost-in-a-short-cut.md), a peer kept the pin after the last piece until the asker released it. The second release never does, so the pin stayed for two minutes.

**Fix.** After the last piece, or one that failed, the pin is kept for 15 s unless it is used again. The asker tries for 5 s.

**Cost.** During an upgrade, such a pin lasts 15 s longer than it did.

**Test.** `TestAPeersFinishedScanSoonLosesItsPin` failed without the fix.
