# A fragment's header claimed events that were yet to come

**Status:** fixed.

**Found by** a model-run test of the clients.

**How it showed.** The first fragment had 20 of a revision's 30 events, under that revision. A client that resumed after it, as the manual allows, would never hear the rest.

**Cause.** Every fragment had the header of the whole response.

**Fix.** All but the last have the revision before the response's first event.

**Not chosen.** Doing so for Go's client too. It joins the fragments under the first header and never shows one alone, so its users would have got a header below the events, and repeats if they resumed by it.

**Cost.** None.

**Test.** `TestFragmentHeadersClaimOnlyWhatWasDelivered` failed without the fix.

## The fix was undone

Go's client with `grpc.WithStreamInterceptor` [cannot be recognised](../client-libraries/go-client-with-own-interceptor-is-not-moved.md). It got the events of revision 8 under header 7, and all six again when it resumed.
No header suits both a client that joins fragments under the first and one that resumes after each. The first kind is etcd's own client. Of the second kind none is known, and it would lose events on etcd too.

So every client gets etcd's header, and the manual says to resume only after a last fragment. Going by the `grpc-go` user agent would have kept a difference from etcd for clients that nobody has tried.
`TestEveryFragmentHasTheHeaderOfTheWholeResponse` replaces the test above, and failed before this change.
