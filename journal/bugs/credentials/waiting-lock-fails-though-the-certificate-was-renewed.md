# A waiting Lock call fails though the certificate was renewed in time

**Status:** open.

**Found by** a model-run try at breaking [the move of clients before an expiry](renewed-certificate-cancels-a-quiet-watch.md). Release 6 has it too.

**Cause.** A connection that is retired keeps its calls. One that is still waiting at the expiry is cut off, and its key is withdrawn.

**Why it stays.** Nothing was built. To give the call back would have gRPC repeat it, but its key must then outlast the first call and still go if no retry comes.

**Test.** `TestAWaitingLockCallIsMovedBeforeItsCertificateExpires` is expected to fail.
