# A hedge lost its caller's credentials

**Status:** fixed.

**Found by** a model's reading of the code.

**How it showed.** A token in `grpc.PerRPCCredentials` went only with the first copy, so a hedge acted as the certificate.

**Cause.** Hedges and greetings got none of the caller's options, since some point to its variables.

**Fix.** They get those that are credentials.

**Cost, and what lost.** None.

**Test.** `TestAHedgeHasItsCallersCredentials` failed without the fix.
