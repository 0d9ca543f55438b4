# Wiped founders founded an empty store beside a read replica with the data

**Status:** fixed.

**Found by** a model-run test of [the proof that wiped founders cannot be helped](wiped-founders-hear-no-survivor.md).

**How it showed.** Three founders set to `new` lost their disks while a read replica kept running. They founded again, and denied a saved key.

**Cause.** Only members invited an empty disk or contested an empty cluster. A read replica had no token to tell its store from another.

**Fix.** A read replica asks a voter for the token once in each run and cluster version, and notes it with the time (`join/outpost.go`). While it has no upstream and finds no leaderless majority, it asks who has its voters' addresses.
It objects if namesakes with that very token have at least half of the places, and are blank, or founded an empty cluster after that time. A blank founder that has heard it founds only from data, until it is restarted.
An empty cluster is [contested](wiped-founders-found-again.md).

**Not chosen.** An invitation: it has no token, and holds back a restore too. Waiting on any dial from a cluster: a stale `--follow` of any store would stop a founding.
The members' rule for tokens, where none matches any: a store with no token could then not be replaced by one that has one. Leaving out the time: a read replica of an empty store, founded while the volumes were not mounted, would stop the real one.

**A failed try.** The note first saved the run's own ID with it, which `TestCrashPoints` (crashtest) takes for a disk that was set aside. A read replica's disk now keeps the ID of its first start.

**Cost.** A forgotten read replica, or a disk image of one, stops a store that was rebuilt empty under the same names, addresses and token. Each start makes one more call and one more write of the identity.
An orphaned read replica asks each voter's address every 500 ms, or 125 ms on loopback. That was not measured with many of them.

**Left.** A read replica that has never met voters of this release knows no token, so it objects only to founders that have none. One of an earlier release objects to nothing.

**Tests.** `TestWipedFoundersThatHearAReadReplicaFoundOnlyFromData` and `TestEmptyClusterStopsAnsweringOnceItHearsAReadReplica` failed without the fix.
`TestReadReplicaStopsNoStoreWithAnotherToken` and `TestReadReplicaStopsNoStoreThatWasThereBeforeItsOwn` hold its limits.

**A model-run test of the fix** followed the manual beside a running read replica: a restore from its file, `accept`, shrinking and growing, another token, and rebuilds under `swapline host`, also after an upgrade. None was held up wrongly. Its tests pass under TLS too.
One with an old file, 200 ms from its moved voters, stopped the store at their former addresses before it had attached. With [a later fix](absent-replica-contests-a-reused-machine.md) it does not, though one that was 600 ms away still interrupted that store.
Thirty orphaned read replicas used 5.7 s of CPU in 5 s, and 5.4 s before the fix, in one run each.
