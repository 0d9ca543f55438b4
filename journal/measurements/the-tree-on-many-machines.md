# The tree of read replicas on 100 and 1,000 machines

**Status:** current, for the builds that it names.

## The questions for 100 machines

Written before any machine was borrowed. On 32 cores, 480 read replicas with 12 MB each came through a cold start, a swap and the loss of a zone. That machine has no room for more data or more replicas, and its voters share their cores with the tree.

1. With 1 GB, a link and a disk each, how near do the three events come to what those allow, and what do the last replicas wait for?
2. While the voters have no leader, every read replica keeps asking each of them for a place. Do some thousands then keep the voters from recovering? On four shared cores, 198 did, but that may be the sharing.
