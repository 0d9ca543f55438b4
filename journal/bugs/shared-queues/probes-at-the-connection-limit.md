# A full client port silenced the metrics port

**Status:** fixed.

**Found by** a model-run search of public reports against similar stores, tried on Swapline.

**How it showed.** Once a client had leaked all the connections, `/livez`, `/readyz` and `/metrics` got no answer on `--listen-metrics-urls`.

**Cause.** Both ports had one limit.

**Fix.** The metrics port may go 64 connections past it, out of the descriptors that are kept from clients.

**Cost.** None.

**Test.** `TestAnHTTPOnlyListenerAnswersWhileClientsHoldEveryConnection` failed without the fix.
