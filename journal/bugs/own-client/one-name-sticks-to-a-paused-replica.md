# A name with several addresses stuck to the first

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** With that replica paused, the proxy answered nothing in 45 s.

**Cause.** The dialler takes the first address that accepts, and a paused replica's kernel does.

**Fix.** Each round of dials looks the given names up, and each address is an endpoint of its own. A client with its own `Dial` keeps its names.

**Cost, and what lost.** A slow name server adds up to 200 ms to a round.

**Test.** `TestEachAddressOfANameIsTried`, which could not be built on the old code. The case on real processes failed before and passes now.
