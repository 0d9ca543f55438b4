# A retry failed with Aborted if its first call arrived after it

**Status:** fixed from cluster version 5, for clients that speak gRPC to the replica itself.

**Found by** a model-run test of earlier fixes to locks.

**How it showed.** A client's link to one replica was slow, so it asked again at another. The first call then arrived, wrote the key, ended and deleted it.

**Cause.** A call that ends takes earlier calls with its lease for ones that it has replaced. That holds only if its client still wanted it after they had come.

**Fix.** A call that finds its key there pings its connection (`rpc/echo.go`). A cancellation that is on its way arrives before the answer. Only a call that outlives the ping displaces others.

**Not chosen.** Never displacing: a first call on a dark link would win for nobody after its retry had given up.
Using the ping below version 5: no turn lapses there, so two calls that both end during a slow write would strand the lock.

**Left.** A proxy answers the ping for its client, and HTTP/1.1 has none, so through those and the gateway the two orders look alike. The retry then gets `Aborted`, and can ask again.

**Cost.** One round trip to the client for a repeated call. One that ends before that leaves the key to the earlier call.

**Tests.** `TestARetryKeepsItsPlaceWhenItsFirstCallArrivesAfterIt` failed without the fix. `TestBelowVersion5ARetryKeepsItsPlaceWhenItsFirstCallArrivesAfterIt` is expected to fail.

**Weighed again,** by reading: keep the key while any call with that lease waits. That is "never displacing" for the gateway and proxies, where a first call on a dark link would then hold the lock until its lease ends. `Aborted` is the lesser harm.
