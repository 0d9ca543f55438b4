# A token in use ended at a replica with a longer TTL

**Status:** fixed.

**Found by** a model-run test of leases, access and limits.

**How it showed.** A token from a voter with `--auth-token-ttl 10` ended after 12 s of constant use at a replica with the default.

**Cause.** A session's life is its issuer's. A replica reported each token once in a twentieth of its own TTL.

**Fix.** A period of reports lasts only as long as that of the shortest-lived token that was reported in it.

**Cost.** While such a token is in use, the replica reports all tokens at that pace. It learns a token's life from its own file, so it keeps its own pace for a token that the file lacks.

**Test.** `TestATokenInUseLastsAtAReplicaWithALongerTTL`.
