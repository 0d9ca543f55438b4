# A client that had renewed its certificate lost its quiet watches, and writes in flight

**Status:** fixed.

**Found by** a model-run test of access on release 6. At the old certificate's expiry the connection was cut. A current watch resumed from its start and ended as compacted, and a put's outcome was unknown.

**Cause.** The expiry was known in advance, but the only step was to hang up.

**Fix.** `certs.Store.Track` retires a connection first: at a random time, 30 to 60 s before the expiry, or with a sixth to a third of its time left if that is less. The gRPC server then sends GOAWAY, and ends its streams as in a drain. It still hangs up at the expiry.

**Cost.** A client that never renews reconnects up to about five times in its last minute. A connection over HTTP/1 is not retired, and a waiting Lock call still ends at the expiry.

**Tests:** `TestConnectionsAreRetiredAtScatteredTimesBeforeTheirCertificateEnds`, `TestAClientIsMovedBeforeItsCertificateExpires`.
