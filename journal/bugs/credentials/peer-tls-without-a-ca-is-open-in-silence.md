# A peer port with TLS and no CA gave the store to anyone, with no warning

**Status:** fixed.

**Found by** a model-run test on release 6. A read replica with a certificate from a CA of its own got the whole store, though the client port kept it out.

**Cause.** The warning took any TLS for protection.

**Fix.** A port beyond loopback counts as open unless it asks for a certificate. While users are off, each is warned of. An open peer port stops the start if clients need a certificate.

**Cost.** A cluster with such settings must add the peers' CA before it upgrades.

**Test:** `TestAPeerPortMayNotBeAWayRoundClientsCertificates`. `TestUnprotectedListenerIsWarnedOfOnce` had required silence for TLS with no CA, and now requires it only for mutual TLS.
