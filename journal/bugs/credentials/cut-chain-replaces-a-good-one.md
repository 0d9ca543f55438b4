# A chain that was cut short replaced the good one

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** A renewed file ended inside its intermediate. It was loaded, and every new connection failed.

**Cause.** `tls.LoadX509KeyPair` passes over a broken block.

**Fix.** The chain gets the check that authorities had. That now also sees a file which ends inside a BEGIN line. A cut exactly between two blocks cannot be told from a shorter chain.

**Cost.** None.

**Tests.** `TestChainCutAnywhereInItsLastBlockIsRefused` failed without the fix. The finder's is `TestChainThatIsCutShortIsNotLoaded`.
