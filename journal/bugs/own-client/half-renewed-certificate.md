# A half-renewed certificate stopped the proxy

**Status:** fixed.

**Found by** a model-run test of the first fixes, on real processes.

**How it showed.** With a new certificate and the old key, it could not connect again.

**Cause.** The last good configuration read the certificate anew in each handshake.

**Fix.** The last certificate that loaded is kept too.

**Cost, and what lost.** None.

**Test.** `TestAHalfRenewedCertificateLeavesTheLastInUse` failed without the fix.
