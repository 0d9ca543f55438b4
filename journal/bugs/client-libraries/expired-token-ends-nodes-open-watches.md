# A new watch with an expired token ends a Node client's open watches

**Status:** fixed, by [keeping the token alive](an-open-watch-keeps-its-token.md). The rest is how it stood before.

**Found by** a model-run test of the clients, with npm's `etcd3`.

**How it shows.** A client is idle until its token has expired, and asks for another watch. Its open watch then ends with `invalid auth token`.

**Cause,** by reading. A refusal ends that client's stream, as it sends no further create after one. It resumes every watch with the same token.

**Ways that were weighed** against the client's source. It logs in again only when a unary call is refused, so no answer on the stream gets it a new token.

- Refusing and leaving the stream open saves the open watches, but each later watch then hangs with no error, even after a new login.
- A second `created` response sets its queue going again, but tells the application that a refused watch is connected.
- Accepting the expired token, or counting an open watch as a use, breaks the promise that an idle token ends.

**A failed attempt** built the second way, and ran npm's `etcd3` against it. The open watch went on, and got both later events. But each refused watcher emitted `error` and then `connected`.
And the stream kept its expired token, so both watches that were asked for after a new login were refused too. Without the change both worked. It was dropped.

**At a reconnection,** a client that only watches loses its watches in the same way, once its token has been idle for a TTL. By reading, no replica can mend that:
the client asks for a new watch with an ended token, which must be refused, and no answer on a stream makes it log in.

**Test.** `TestNewWatchAfterAnIdleTTLLeavesNodesOpenWatchesAlone`.
