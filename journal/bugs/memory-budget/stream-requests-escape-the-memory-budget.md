# Streams' requests were charged to nobody

**Status:** fixed.

**Found by** a model-run test under heavy load.

**How it showed.** Many such calls took a replica to about 3 GB.

**Cause.** Only unary requests were charged once decoded.

**Fix.** A large message is charged until its handler waits for the next.

**Test.** `TestAStreamsRequestIsChargedUntilItAsksForTheNext` failed without the fix. The script that showed the bug passes.
