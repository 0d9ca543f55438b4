# A replica that differed was replaced during an upgrade

**Status:** fixed.

**Found by** a model-run test with released builds. It was a known issue.

**How it showed.** With the only old voter down, two upgraded voters agreed on a hash, and an upgraded read replica that differed quarantined its disk. audit-5 says that it keeps it.

**Cause.** Builds counted as mixed only if hashes of both had come. And a hash on which mixed builds agreed was passed to read replicas as that of the upstream's own build.

**Fix.** While the cluster is below this build's version, a voter that has given no hash counts as one of another build. Whenever builds are mixed, read replicas get the hash of no build, which only opens a dispute.

**The option that lost.** To store each voter's last build needs a new record. Each release raises the cluster's version, which is stored already.

**Cost.** While the version is held and a voter is down, a replica that differs waits in dispute and is not replaced. Two builds of one cluster version are still told apart only by their hashes.

**Test.** `TestReplicaThatDiffersKeepsItsDiskWhileTheOnlyOldVoterIsDown` (lab/scenarios). A neighbour that allowed either outcome now requires the dispute.
