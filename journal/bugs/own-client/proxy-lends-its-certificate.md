# The proxy lent its certificate to an idle stream

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** A stranger opened a watch stream with a made-up token. After authentication was turned off, it could watch every key.

**Cause.** The proxy checked a stream only when it opened, and believed for a second that authentication was on.

**Fix.** It asks before each call and each create, once the request has arrived. A token must also have passed at a replica while authentication was on. Open streams end within 2 s of that being turned off.

**Cost, and what lost.** One more round trip for each call on the TCP port of a proxy with a certificate. A request that was on its way when authentication was turned off [still passed](request-on-its-way-has-every-right.md).

**Test.** `TestTurningAuthenticationOffLendsNobodyTheCertificate` failed without the fix.
