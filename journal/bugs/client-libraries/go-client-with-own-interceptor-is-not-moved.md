# A Go client with its own stream interceptor is not moved

**Status:** open, as a [known issue](../../../docs/known-issues.md#some-go-clients-watches-stay-at-a-replica-that-is-cut-off).

**Found by** a model-run test of clients behind proxies. **It is open.**

**How it shows.** etcd's Go client is given `grpc.WithStreamInterceptor`, as for metrics, and its replica is cut off. Its watch stays there and hears nothing, in 3 runs of 3.
With `grpc.WithChainStreamInterceptor` it is moved. Watches through `etcd grpc-proxy` were silent too, in 4 runs of 8 with one of three endpoints cut off.

**Cause.** `fromGoClient` goes by the header `client-api-version`. The client adds that in its own stream interceptor, which the option replaces.
By reading, such a client is taken for another language's everywhere, so it also gets no progress that it has not asked for before a stop.

**No fix is possible** that keeps both halves of the promise: Go's client is moved, and other clients keep their streams. A recording server got a watch from such
a client, and one from gRPC's bare Go stubs. Both had the same metadata (`content-type`, `:authority` and grpc-go's `user-agent`) and the same request.
Neither need send anything more. So a replica that moves the one ends the other's stream, and that program loses its watches.

An earlier call on the connection could tell them apart only at times. A client that only watches makes none, one with several endpoints makes it elsewhere,
and one that also replaces its unary interceptor never sends the header. That was not built.

**Test.** `TestGoClientWithItsOwnStreamInterceptorIsMovedFromACutOffReplica` is expected to fail.
