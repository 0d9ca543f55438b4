# A client with a password acted as its certificate

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** It started while authentication was off. Once that was on, it had its certificate's rights.

**Cause.** It kept an empty token until a refusal, which never came: the replica took the certificate's name.

**Fix.** A call with an empty token disowns the certificate. It is then refused, and the client logs in.

**Cost, and what lost.** None.

**Test.** `TestAClientWithAPasswordNeverActsAsItsCertificate` failed without the fix.
