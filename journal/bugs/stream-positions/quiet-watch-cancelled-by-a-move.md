# A move ended a quiet watch as compacted

**Status:** fixed.

**Found by** a model-run test of watches and leases.

**How it showed.** A client on a slow link had 1 MB of events queued when its replica stopped. Its other, quiet watch got no progress, resumed from its start and was cancelled.

**Cause.** The progress queued behind the events, and the stream was ended after 200 ms. A watcher that was behind got none at all.

**Fix.** A moved stream has 4 s, which is inside a stop's 5 s. Every watcher is told how far it has come.

**Not chosen.** Sending quiet watchers progress at every compaction, which clients of etcd do not expect. Dropping the queued events would not help against one large event that is already on its way.

**Cost.** A client that has stopped reading is moved 4 s later. One that cannot take its backlog in 4 s still misses its progress, as a slow watcher may.

**Test.** `TestAMovedStreamWithABacklogStillTellsItsQuietWatcherWhereToResume` failed without the fix.
