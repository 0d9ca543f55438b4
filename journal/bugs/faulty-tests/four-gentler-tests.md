# Four tests checked less than they seemed to

**Status:** fixed.

**Found by** model-run reviews of changed tests.

| Doubt | Verdict |
|---|---|
| `TestKeepAliveForAnEndedLeaseIsNotBelowWhatItsReplicaHasShown` passes on a broken server | True: it passed 3 runs of 3 with [its fix](../stream-positions/keepalive-header-goes-back.md) taken out. The low revision came from a forecast, and from cluster version 4 no leader makes one. `TestTheForecastEndOfALeaseIsNotBelowItsReplicasRevision` gives a stream such an answer, and fails on that server. The old test stays, for today's path |
| The checker does not judge a write that reaches its client's deadline | The checker is right. That deadline is 3 s, which a hand-over from a hung disk or a slow election may take, and write-3 names no time. But a write that hung for good would pass there. The `TestNoWriteEndsUnknown` scenarios wait for every write, and `TestEveryPatientWriteOutlastsALeaderThatIsPausedDeafOrMute` now does so for the other endings of `lose-leader`. It found no fault |
| `wrong-volume` runs only on sound links | With noise it meets [an open bug](../forked-history/copy-displaces-its-original.md), which `TestClusterOutlastsACopyThatStartsWhileItsOriginalIsCutOff` shows. Until that is mended, noise would only fail a seed now and then |
| The planted bug `clones-share-an-id` was missed by the simulator, and dropped | Planted again, by letting a read replica keep its disk's ID. `TestReadReplicasStartedFromCopiesOfOneDiskAllServe` failed 3 runs of 3, with "6 read replicas have 1 IDs". So member-6 has a test that fires |
