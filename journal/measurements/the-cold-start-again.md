# The cold start of read replicas, again

**Status:** current, for the builds that it names.

[On 500 machines](the-tree-on-many-machines.md) a cold start stalled twice. This is the same start after [two](../bugs/shared-queues/empty-replicas-swamp-the-voters.md) [fixes](../bugs/shared-queues/partial-replicas-overload-inner-replicas.md).

## The questions for 100 machines

Written before any machine was borrowed. One machine shows both stalls behind shaped links, and the fixes end both. But it has room only for files of 11 MB, which arrive before a crowd of partial replicas has had time to do harm.

1. With files of 1 GB, clients at every replica, and more partial replicas than the voters can feed, does the start finish with no failed write? Voters of two cores beside 100 machines stand for those of eight beside 500. The old build must stall there, or the cluster is too small.
2. Can a one-core leaf feed as many partial replicas as its room allows, while the first replicas also pass their files on?
3. Do appointments for places (57ab983d) gain anything, now that a partial replica can be without one?

## The question for 500 machines

Written before they were borrowed. 100 machines did not settle it. With voters of two cores the old build stalls, but those voters are near their limit with no crowd at all. With four cores it does not stall, and the voters can feed every partial replica.

Does the start that stalled now finish with no failed write, with 988 whole replicas, and 950 partial ones that the followers cannot feed?
