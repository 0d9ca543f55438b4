# A stranger's change of members reached the leader's vetting

**Status:** fixed.

**Found by** a model's reading of the code, and then shown on real processes.

**How it showed.** A replica that had just started with no leader in reach took `MemberPromote` with no credential. Once the link was back, the caller was told that the learner was not in sync.

**Cause.** Only a denial ended the call. If the rights could not be checked, the change went on, and the leader vets it before the log checks them.
Nothing changed, but the caller learned about the members, and could have made a leader hand over now that one does so before its own removal.

**Fix.** Any failure of the check ends the call.

**Cost.** Such a replica gives `Unavailable` to root too, where it waited 3 s for a leader.

**Test.** `TestStrangersChangeOfMembersNeverReachesTheLeader` (lab/scenarios).
