# A voter that restarts in a long write refuses tokens until the write ends

**Open. Found by** a model-run test of the clients.

**How it showed.** With a token TTL of 12 s, a follower was restarted 4 s into a write of 22 s. Go's client, with a password and that one endpoint, lost a lease of 5 s
in 2 runs of 2. With the default TTL it kept the lease in 2 of 2. A fault run with a TTL of 20 s and four endpoints, three of them restarted, lost four leases too.

**Cause.** The token clock does not move behind a long write. A voter that starts with its wall clock over a quarter of the TTL ahead of it refuses tokens until it has
voted on the outage, and that vote waits for the write. At the default TTL, the write would have to run for about a quarter of an hour.

**Tried.** Nothing yet. The voter could ask a peer whether the cluster has been running.

**Test.** `TestVoterThatRestartsInALongWriteRenewsLeasesOfTokenHolders` is expected to fail.
