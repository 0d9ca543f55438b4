# Leases ended while their holders queued to log in

**Status:** fixed for a rolling upgrade. After [a full stop](../../../docs/operate/upgrade.md#from-cluster-versions-1-to-4), each password still costs a hash.

**Found by** a model-run test of access control.

**How it showed.** 600 machines with a password each renewed a 5 s lease. A restart of the voters, at once or in turn, ended about two thirds of the leases.

**Cause.** Go's client logs in before it opens a stream. A replica remembered passwords only in memory, so after a start each user cost a bcrypt, about 16 a second for each slot.

**Fix.** From cluster version 3 a token carries a proof: a MAC, under the cluster's secret, of its claim and of the password that was checked. The session's
digest covers it, so nobody can swap it. The client sends its token with the next login, and a matching proof stands in for bcrypt on any replica.
A password that does not match takes the usual way. While the holder of a token without a proof waits for a slot, leases age slowly.

Still open: a token from before version 3 has no proof until its next login. So the restarts of the upgrade itself, and the first after it, queue as before.
No build can mend the first of those: when the first replica stops, its clients log in at replicas of the earlier release. At an upgraded one, the only record of
such a client's password is its bcrypt hash, so the choice is to hash or to accept a password unchecked. A fix for the restart after the upgrade was [built and undone](fleet-queues-at-first-restart-after-upgrade.md).

**Other ways.** These were reasoned, not built. Slowing the lease clock alone saves no stock client, which gives up after a TTL. Taking the token in place of the password has
`Authenticate` accept wrong passwords. Saving the remembered passwords on disk gives every reader of the disk a quick hash. Asking a peer fails when all restart.

**Cost.** A token is 22 bytes longer. Whoever has both a token and a backup can test guesses at that user's password at the speed of a MAC. That is why no token has a proof while the log still takes tokens.

**Tests.** `TestStockClientsWithPasswordsKeepTheirLeasesThroughARestart` lost 153 of 250 leases without the fix. Its clients never ask again.
The original 600 all lived, through both kinds of restart. `TestLiveTokenProvesThePasswordThatItWasIssuedFor` has the rules, and
`TestTokenFromBeforeTheThirdVersionProvesItsPassword` is expected to fail.
