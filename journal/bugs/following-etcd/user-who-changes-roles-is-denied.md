# Before the cut, a user who changed roles was denied, and reads failed

**Status:** fixed. No release had it. The copy of keys [waits for rights again](../../decisions/operations/rights-before-the-cut.md).

**Found by** a model-run test of the fix for [revoked-right-ends-late](revoked-right-ends-late.md).

**How it showed.** etcd had 300 users, and a script changed users and roles every 20 ms. One user kept getting a role and then losing another, both of which allowed its key.
Swapline denied its reads, writes and watches, which etcd never did. In each run 10 to 61 linearizable reads also failed with `too many requests`, whoever's roles changed.

**Cause.** When two listings were both overtaken by changes, the leader stored what they had in common. Role A in one and role B in the other gave no role, a state that etcd never had.
And the copy of keys waited for those listings, which are hundreds of commits of etcd's, while a read waits 220 ms for the copy.

**Fix.** A listing that is overtaken reads on until each user has been read between two equal readings of each of its roles. So each user has the rights of one moment.
Only roles that someone holds, and the holders of those that changed, are read again. A role that changes and changes back between two readings passes for unchanged until the next listing.

The copy of keys no longer waits for rights. That brings back a part of the older bug: until the next listing, a revoked right reads what is written on etcd itself.
The script then had no denial and no failed request in 3 runs of 3.

**Options that lost.** To store only exact listings would hold all writes until a snapshot has come, for as long as anything changes. To wait briefly for the listing would promise nothing, and still slow reads.

**Cost.** While the permissions of a held role change faster than its holders can be read, writes wait for a pause or a snapshot.

**Tests.** `TestAUserWhoKeepsChangingRolesOnEtcdIsNeverDenied`, `TestReadsDoNotWaitForAListingOfEtcdsUsers` (lab/migrationtest) and `TestAListingGivesAUserTheRightsOfOneMoment` (migrate/etcd).
