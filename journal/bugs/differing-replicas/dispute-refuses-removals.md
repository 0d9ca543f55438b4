# A member could not be removed during a dispute

**Status:** fixed.

**Found by** a model-run test of the fix for [audits with no verdict](undecided-audit-goes-on-serving.md), which caused it. It was never released.

**How it showed.** With two running voters in dispute, `member remove` through either answered "this replica is catching up" for as long as it was tried. The manual gives removal as a way out, and with two voters it is the only one short of a restore.

**Cause.** A change of members is authorised by a small read before it goes to the leader, and a replica in dispute answers no read.

**Fix.** In a dispute that first check is made on the replica's own file. The log authorises the change again, as it always did.

**Left.** Nobody can log in during a dispute, and `member list` is refused. The logs name the members that differ.

**Tests.** `TestDisputeIsSettledByRemovingTheWrongVoter` and `TestStrangerRemovesNobodyInADispute` (lab/scenarios). Both failed without the fix.

A model-run test of the fix removed a voter of three, while another was a learner with no file, and one of two with read replicas in dispute. Both worked.
