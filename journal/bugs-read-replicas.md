# Bugs in the read replica tree that runs found

| What happened | Found by | Cause | Fix |
|---|---|---|---|
| The leader fed three read replicas for good | Counting depths among 195 read replicas: 19 were at depth 1, where four followers hold 16 | The leader was spared only when a feed opened | `58c9335`, with `TestAReadReplicaLeavesAVoterThatBecomesTheLeader` |

It cost speed and no right answer. [The tree's entry](read-replica-tree.md) has the runs, and what is still slow.
