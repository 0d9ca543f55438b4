# A voter that missed a removal did not resume beside the first release

**Status:** replaced by [the upgrade rule](../../decisions/operations/upgrade-rule.md): a build runs beside one release only.

**Found by** a model-run test that made random walks of member changes and faults. The second release has it too.

**How it showed.** An upgraded voter was down while four voters became three. It came back to one running peer, of the first release. The two were a majority, but it went on waiting for a second peer to vet its disk.

**Cause.** A starting voter takes a peer's list of members only if that is newer than its own. The first release gives no index with its list.

**Fix.** Its reports do carry the index that it has applied. The list of such a voter is taken once that index is past the one of the list that is known (`newest` in `join/vetting.go`).

**Cost.** That release answers from its identity file, which it saves just after it applies a change. So the list can be one change old for a moment, until the next inquiry. It only sets how many peers must vet the disk: raft counts its own majority.

**Test.** `TestVoterThatMissedARemovalResumesWithAPeerOfTheFirstRelease` (lab/scenarios) had no leader for 60 s without the fix.

A model-run test of the fix repeated its scenario and walked through random changes of members, and found nothing. By reading, a peer that catches up between its answer and its report is believed for an older list, until the next inquiry.
