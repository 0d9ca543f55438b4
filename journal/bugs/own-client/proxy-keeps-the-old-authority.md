# The manual's change of CA stopped every proxy

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** Once the old CA was dropped, the proxy logged `certificate signed by unknown authority` until it was restarted.

**Cause.** The CA was read once.

**Fix.** `Config.LoadTLS` is called for each handshake, and the last good configuration stays if it fails. The proxy and the example use it.

**Cost, and what lost.** A new field. Verifying in a callback of one `tls.Config` lost, since that is not told the host if it is an IP address.

**Test.** `TestEachConnectionTrustsTheNewestAuthorityThatLoads`, which could not be built on the old code. The case on real processes failed before and passes now.
