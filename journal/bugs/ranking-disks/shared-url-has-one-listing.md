# Two read replicas with one peer URL had one listing

**Status:** fixed, from cluster version 6.

**Found by** a model's reading. It was part of a known issue.

**Cause.** The state listed read replicas by peer URL, and those that are left with the default all advertise the same one. A recovery that had heard one did not wait for another that was silent and ahead.

**Fix.** A listing is by URL and an ID in the data directory, and only a disk with that ID speaks for it. The ID passes to the next disk of the directory, or each restore would leave a listing behind.

| Idea, not built | What is against it |
|---|---|
| List by URL and name | Such replicas often share the default name too |
| Let a new disk at a URL end the old listing | That is the bug: it may be another machine |

**Cost.** For three days after a read replica has got a new volume, a recovery waits for the old one until that is given up.

**What is left.** [Copies of one used image](copies-share-a-listing.md) had one listing until cluster version 7.

**Test.** `TestAcceptWaitsForEachReadReplicaThatAdvertisesOneURL`.
