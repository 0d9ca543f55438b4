# A Go client with its own stream interceptor is not moved

**Status:** fixed.

**Found by** a model-run test of clients behind proxies.

**How it shows.** etcd's Go client is given `grpc.WithStreamInterceptor`, as for metrics, and its replica is cut off. Its watch stays there and hears nothing, in 3 runs of 3.
With `grpc.WithChainStreamInterceptor` it is moved. Watches through `etcd grpc-proxy` were silent too, in 4 runs of 8 with one of three endpoints cut off.

**Cause.** `fromGoClient` goes by the header `client-api-version`. The client adds that in its own stream interceptor, which the option replaces.
By reading, such a client is taken for another language's everywhere, so it also gets no progress that it has not asked for before a stop.

**No fix is possible** that both moves Go's client and lets other clients keep their streams. A recording server got a watch from such
a client, and one from gRPC's bare Go stubs. Both had the same metadata (`content-type`, `:authority` and grpc-go's `user-agent`) and the same request.
Neither need send anything more. So a replica that moves the one ends the other's stream, and that program loses its watches.

An earlier call on the connection could tell them apart only at times. A client that only watches makes none, one with several endpoints makes it elsewhere,
and one that also replaces its unary interceptor never sends the header. That was not built.

**Fix.** The second half was given up. A stream that is kept at a replica which is cut off hears nothing, and its program takes that for no change. An error is better, so every client's stream ends.
Each watcher first gets a progress notification, so that a client which resumes does not start from a compacted revision.

The tender also fails when no peer can lend events, as for a revision of over 32 MiB. Ending every stream then would cost watches that the log is about to serve. So unrecognised clients are ended only if no read index has come in the whole wait.
The watches inside Lock, Campaign and Observe are never ended this way, since a waiter could lose its place.

**Cost.** A replica cannot tell being cut off from an outage of the majority. If that lasts for 1 s and two election timeouts, a program that does not watch again, as one on python-etcd3, gets an error where etcd would have kept it waiting.

**Tests.** `TestGoClientWithItsOwnStreamInterceptorIsMovedFromACutOffReplica` and `TestACutOffReplicaEndsEveryClientsStream` failed without the fix. `TestAClientThatMayNotResumeWaitsForTheLogWhileTheLeaderAnswers` guards the exception.
`TestWatchersThatCannotMoveMissNothingInAPartition` required that a plain stream stay. It now requires the error, and that a watch from the progress misses nothing.
