# Bugs in the read replica tree that runs found

**Status:** fixed.

| What happened | Found by | Cause | Fix |
|---|---|---|---|
| The leader fed three read replicas for good | Counting depths among 195 read replicas: 19 were at depth 1, where four followers hold 16 | The leader was spared only when a feed opened | `58c9335`, with `TestAReadReplicaLeavesAVoterThatBecomesTheLeader` |
| A read replica kept its whole retained log in memory: 340 MB after 17 s of writes | Its memory beside a voter's | Since `c315c0d` the log keeps uncommitted entries in memory, and a read replica never set the commit index | `8ab7f77`, with `TestOldEntriesOfAFeedLeaveMemory` |
| The leader sent files to a crowd of empty replicas | Reading, then the test | After two seconds of waiting, even behind a busy donor, a replica asked the leader | `244db8c`, with `TestReplicasThatWaitForAFileSpareTheLeader` |
| Each voter had peer metrics for a hundred replicas that had only asked for room, leaving few labels for a new member | Counting series after 100 joined | Every connection took a label | `f0e9781` |
| Those below a frozen replica took up to 1.8 s to attach again | Freezing five at once | Each frozen one that they asked cost 500 ms | In part `bd058ba`, then `1e5c2fc`: see [busy-and-frozen-upstreams](../../decisions/topologies/busy-and-frozen-upstreams.md) |
| For half an hour of commits, a search that left out the last upstream could conclude that the cluster had been founded again | A model's review of `1e5c2fc` | The guard against that went with the timeout that it was tied to | `e079eec`, with `TestASearchThatAvoidsAVoterConcludesNothing` |
| Reads waited up to 2.7 s on a one-core read replica that had just restarted | Power cuts and kills under 40,000 connections | Its machine was saturated by reconnecting clients | Bulk work gives way to reads. Under 500 ms in [the last rehearsal](../../measurements/a-thousand-machines.md) |
| After an election the tree was six deep | The logs of a leader's power cut | Replicas left voters without a leader for replicas that had yet to hear of that | `c874246`, with `TestASearchDoesNotGoBelowAReplicaThatIsBehind` |
| A slow election held reads up for 1.5 s afterwards | The same run | Every read replica ended its keep-alive streams, and their clients reconnected | `4c5c6ec`; not yet seen at work on separate machines |
| 100 saturated read replicas answered fewer reads than 50 | The read curve | They passed reads up to the inner replica whose feed was late | `9433eea` |
| The branch below a saturated replica refused reads for seconds | The same | Its feed gave way to the reads that were waiting for it | `e860e9f` |
| 200 one-core read replicas refused 86% of reads at the full rates | [984 machines](../../measurements/a-thousand-machines.md) | The inner machines were full, and replicas kept changing upstream | **Not fixed** |

None cost a right answer. [The tree's entry](../../decisions/topologies/read-replica-tree.md) and [many-machines](../../measurements/many-machines.md) have the runs.
