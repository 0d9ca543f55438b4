# A read replica with retired seeds never found a restored cluster

**Status:** fixed.

**Found by** a model-run simulation, in the unreleased commit b32ac4e. It showed on real processes too.

**How it showed.** The voters had moved since the read replica started. After a restore it set its file aside, and then served nothing.

**Cause.** Only that file had the voters' addresses. The new disk also chose its cluster afresh, by the seeds.

**Fix.** The new disk starts with the ID of the cluster that was found, and the old file's members.

**Cost.** None.

**Tests.** `TestReadReplicaWhoseSeedsAreRetiredFollowsARestore` failed without the fix.
