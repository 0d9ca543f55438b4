# Callers on TCP got no serializable read without a majority

**Status:** fixed.

**Found by** a model-run test of the first fixes, on real processes.

**How it showed.** It took a proxy with a certificate.

**Cause.** The proxy asks whether authentication is on, and that needs a majority.

**Fix.** If none answers within 200 ms, the replica's greeting says what its own state has.

**Cost, and what lost.** Against release 6 they still wait. A read with no token was tried as the question, and failed: a denial needs a majority too.

**Test.** `TestAGuestReadsSerializablyWithNoMajority` failed without the fix.
