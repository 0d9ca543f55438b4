# During an upgrade, a stream that keeps its order waits behind a huge expiry

**Status:** replaced by [serving only from version 5](../../decisions/operations/serve-from-version-5.md): this build no longer runs beside that release.

**Found by** a model-run reading of the journal. The known issues had lost this entry, though [its fix](huge-revocation-holds-up-ordered-stream.md) acts only from cluster version 4.

**How it shows.** A leader on 9055fe2 expires a lease of 400,000 keys. A client other than Go's sends a keep-alive for it, and then one for another lease. The second answer waited 5.8 s at an upgraded replica.

**Cause.** That leader decides the expiry in one entry, and serves reads from before it until it is applied. [Each early answer then breaks another promise](huge-revocation-holds-up-ordered-stream.md).
An upgraded replica could hold back its own reads and answer 0, but the old replicas would still find the lease alive. An upgraded leader proposes no such entry.

**Not fixed,** since the choice is made by released code.

**Test.** `TestOtherLeaseOnAStreamThatKeepsItsOrderPassesAnExpiryUnderALeaderOfTheThirdRelease` is expected to fail.
