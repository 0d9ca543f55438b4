# A fragment's header claimed events that were yet to come

**Found by** a model-run test of the clients.

**How it showed.** The first fragment had 20 of a revision's 30 events, under that revision. A client that resumed after it, as the manual allows, would never hear the rest.

**Cause.** Every fragment had the header of the whole response.

**Fix.** All but the last have the revision before the response's first event.

**Not chosen.** Doing so for Go's client too. It joins the fragments under the first header and never shows one alone, so its users would have got a header below the events, and repeats if they resumed by it.

**Cost.** None.

**Test.** `TestFragmentHeadersClaimOnlyWhatWasDelivered` failed without the fix.
