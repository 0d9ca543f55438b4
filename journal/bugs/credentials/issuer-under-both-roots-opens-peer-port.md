# An issuer that both roots had signed made its clients peers

**Status:** fixed.

**Found by** a model-run test of access control, after reading.

**How it showed.** A client showed its issuer's second certificate, the one from the peers' root, and copied the store.

**Cause.** The check looked for the clients' root on chains that lead to the peers' root, where it never is.

**Fix.** The rule of [the retired authority](retired-client-authority-opens-peer-port.md). Also, the two sides now count as shared if the replica's own peer certificate verifies under the clients' authority.

**Other ways.** Verifying the caller against the clients' authority too does not help, since it can leave that certificate out.

**Cost.** As there.

**Tests.** `TestIssuerUnderBothRootsMakesNoPeers` failed without the fix.
