# A Go client with its own stream interceptor is not moved

**Found by** a model-run test of clients behind proxies. **It is open.**

**How it shows.** etcd's Go client is given `grpc.WithStreamInterceptor`, as for metrics, and its replica is cut off. Its watch stays there and hears nothing, in 3 runs of 3.
With `grpc.WithChainStreamInterceptor` it is moved. Watches through `etcd grpc-proxy` were silent too, in 4 runs of 8 with one of three endpoints cut off.

**Cause.** `fromGoClient` goes by the header `client-api-version`. The client adds that in its own stream interceptor, which the option replaces.
By reading, such a client is taken for another language's everywhere, so it also gets no progress that it has not asked for before a stop.

**Not built.** The user agent would also match programs that use gRPC's Go stubs directly, and those lose their watches with the stream.
An earlier call on the same connection may have had the header, but a client that only watches makes none, and a proxy's connection carries many clients.

**Test.** `TestGoClientWithItsOwnStreamInterceptorIsMovedFromACutOffReplica` is expected to fail.
