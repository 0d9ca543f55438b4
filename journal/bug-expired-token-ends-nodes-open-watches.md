# A new watch with an expired token ends a Node client's open watches

**Found by** a model-run test of the clients, with npm's `etcd3`. **It is open, and no fix has been tried.**

**How it shows.** A client is idle until its token has expired, and asks for another watch. Its open watch then ends with `invalid auth token`.

**Cause,** by reading. A refusal ends that client's stream, as it sends no further create after one. It resumes every watch with the same token.

**Test.** `TestNewWatchWithAnExpiredTokenLeavesNodesOpenWatchesAlone` is expected to fail.
