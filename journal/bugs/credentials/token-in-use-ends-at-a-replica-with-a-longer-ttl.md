# A token in use ended at a replica with a longer TTL

**Status:** fixed.

**Found by** a model-run test of leases, access and limits.

**How it showed.** A token from a voter with `--auth-token-ttl 10` ended after 12 s of constant use at a replica with the default.

**Cause.** A session's life is its issuer's. A replica reported each token once in a twentieth of its own TTL.

**Fix.** A period of reports lasts only as long as that of the shortest-lived token that was reported in it.

**Cost.** While such a token is in use, the replica reports all tokens at that pace.

**What that fix left.** A replica learns a token's life from its own file, and kept its own pace for a token that the file lacked. The simulator's seed 661056 of `together` met this:
the first use came during a swap, the next four were not reported, and the token ended in use. Now each use of such a token is reported within half a second, and an open watch's every half second, until the file has it.

| Other ways | Why not |
|---|---|
| Report such a token again and again until the file has it | A replica that is stuck would keep an idle token alive |
| Begin a new period once the file has it | A long swap outlasts the token, and each new period reports every token |
| Report it at once, as one that is at risk | Made-up tokens could cause twenty entries a second. Now they can cause four, where it was one in 2.5 s |

**Tests.** `TestATokenInUseLastsAtAReplicaWithALongerTTL` and `TestATokenInUseLastsAtAReplicaWhoseFileLacksIt`.
