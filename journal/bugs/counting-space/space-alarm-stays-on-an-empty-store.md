# The space alarm stayed after every key was deleted

**Status:** fixed.

**Found by** model-run tests of the operator's tools and of storage, apart.

**How it showed.** A store was filled with long keys and short values, and one call deleted them all. About the whole quota stayed in use, and every put was refused for good.

**Cause.** A deletion holds its key twice. Changes at the floor stay, and the floor cannot pass the newest revision, which was the deletion's own. The alarm refused every write that could have made another.

**Fix.** As its last resort the leader proposes a new command, which adds a revision with no change and compacts there. It does so only if the floor is at the newest
revision and that holds a deletion, so it cannot repeat. Leaving those deletions out of the count was set aside: their share of the index can only be estimated.

**Cost.** The command needs cluster version 3, so a store that is stuck recovers once its upgrade has ended. A watcher that has not had that last deletion by then is cancelled as compacted.
With a retention of `0` this happens only after a client has compacted at the newest revision.

**Test.** `TestOneDeletionOfEveryKeyClearsTheSpaceAlarm` (lab/scenarios).
