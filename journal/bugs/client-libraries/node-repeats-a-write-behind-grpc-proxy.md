# Behind etcd's grpc-proxy, Node repeats a write that timed out

**Status:** open. It is one more trigger of a [known limit](../../../docs/known-issues.md).

**Found by** a model-run test of [the fix for direct clients](node-repeats-a-write-whose-reply-is-dropped.md). While a follower heard no peer for 10 s, 9 of 465 keys were put twice.

**Cause.** The replica knows Node by its user agent, which the proxy replaces. So it answers `request timed out`. The proxy passes that on as `Unknown`, and Node repeats the write.

**Why a replica cannot mend it.** This is an argument: none of these was built. The proxy's calls look the same for all its clients, so they must all get one answer.

| Answer | Against it |
|---|---|
| etcd's message with the code `DataLoss` | The proxy is built on Go's client, which turns the messages that it knows into errors with no gRPC status. Node gets `Unknown` again |
| `DataLoss` with another message | Go programs behind the proxy, and those with plain gRPC stubs, no longer get the `ErrTimeout` or `Unavailable` by which etcd and the releases' manual mark an unknown outcome |
| None until the outcome is known | A client with no deadline hangs as long as the cut lasts, and Node repeats a write after its own deadline too |
| Drop the repeat | It is byte for byte a new write |

**What helps.** The [page on clients](../../../docs/operate/clients.md) now says how to turn the client's retries off.

**Test.** `TestNodesWriteAppliesOnceThoughItTimesOutBehindEtcdsProxy` is expected to fail for a default client. It requires that a client with that setting writes once.
