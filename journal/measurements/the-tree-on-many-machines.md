# The tree of read replicas on 100 and 1,000 machines

**Status:** current, for the builds that it names.

## The questions for 100 machines

Written before any machine was borrowed. On 32 cores, 480 read replicas with 12 MB each came through a cold start, a swap and the loss of a zone. That machine has no room for more data or more replicas, and its voters share their cores with the tree.

1. With 1 GB, a link and a disk each, how near do the three events come to what those allow, and what do the last replicas wait for?
2. While the voters have no leader, every read replica keeps asking each of them for a place. Do some thousands then keep the voters from recovering? On four shared cores, 198 did, but that may be the sharing.

## The questions for 1,000 machines

Written before they were borrowed. On 100 machines the small ones were full at 26 replicas each, so the crowd could not pass about 1,100, and the voters had room for all but 50 of the partial replicas.

1. Do the files still double in each round, when 4,000 replicas ask for one and appointments are 10 s away?
2. With 3,000 partial replicas, two thirds must hang from one-core machines, and from the highest first. Do those still feed the rest of the tree?
3. When the leader's zone is lost, do the voters elect another beside 2,700 replicas that all look for a place?
