# Before the cut, no read went round a broken link to the leader

**Status:** fixed.

**Found by** a model, in the trial that showed [the slow refusal of logins](login-hangs-at-a-cut-off-replica.md).

**How it showed.** A follower that had lost only its link to the leader refused linearizable reads and logins, against lease-6 and move-2.

**Cause.** A round first asks the leader for the index that has all of etcd's writes. That query had no lane, and so took no relay.

**Fix.** It shares the lane of the other questions for a read index, once the replica's verdict shows trouble.

**Not chosen.** Always using the lane. While the copy is behind, every follower would be waiting for a relay, and so could be none for another's keep-alives.

**Test.** `TestLoginsAndReadsGoRoundABrokenLinkBeforeTheCut` (lab/migrationtest) failed without the fix.
