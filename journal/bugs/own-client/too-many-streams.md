# With 17,000 streams the proxy changed replica every second

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** It was seen once.

**Cause.** By reading: a replica takes 16,384 streams on a connection, and the probe waited for a place.

**Fix.** A client carries 15,000 streams, and refuses more with an error that names the way out.

**Cost, and what lost.** That limit.

**Test.** `TestStreamsPastTheLimitAreRefused` failed without the fix.
