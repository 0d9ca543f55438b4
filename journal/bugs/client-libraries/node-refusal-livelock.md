# A Node client with a backlog and a refused watch reconnected for ever

**Status:** fixed.

**Found by** a model-run test of the clients, with npm's `etcd3`.

**How it showed.** On a link of 1 MB/s it heard none of 100 events and no refusal in 30 s, and reconnected about 180 times.

**Cause.** The refusal queued behind the replay, and the stream was ended 200 ms later, in the middle of that. The client asked for both again.

**Fix.** A stream that ends for a refusal or a lost permission sends all that it has queued, however long that takes. It has no watchers by then, and its queue is bounded and charged as any other.

**Cost.** None.

**Test.** `TestNodeHearsARefusalBehindAReplay` failed without the fix.
