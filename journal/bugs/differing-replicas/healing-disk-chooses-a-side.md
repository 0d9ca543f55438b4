# A disk that healed in a dispute chose the other side

**Status:** fixed.

**Found by** a model-run test of the fix for [audits with no verdict](undecided-audit-goes-on-serving.md), by reading. It was never released.

**How it showed.** One right voter was in dispute with a wrong one and its copy. Its log was deleted. It set its disk aside and rejoined, and the cluster then served the wrong value.

**Cause.** A dispute ends once the other side has left the membership, which stands for an operator's choice. A replica that heals leaves it too, with no operator.

**Fix.** An application says whether the replica has set a disk aside. Such a one is refused if it would replace the last voter of the other side (`raftnode/admission.go`), and logs why.
A leader that is not in the dispute does not know the sides, so it refuses all of them until it is, or the dispute ends. A disk that was in dispute goes to `kept/`, and is not deleted.

By reading, the same mistake had a second form: after a crash, the file could be from before the other side joined. Its members now count only from the dispute's index on.
And a voter that had just joined the dispute could admit the disk before the wrong one had looked at its ballot. A dispute now stays open while any voter's latest ballot differs.

**Also considered.**

| Way | What is against it |
|---|---|
| The replica stays out if its old disk says that it was in dispute | That may be the damaged part. And it would stay out after a verdict |
| Refuse every disk that heals in a dispute | Its old ID stays a voter, so removing the wrong one could leave no majority |

**Cost.** That replica waits for a verdict or an operator.

**Left.** A data directory that came back wholly empty still counted as a choice. That was [fixed later](lost-directory-chooses-a-side.md).

**Tests.** `TestDiskThatHealsInADisputeChoosesNoSide`, `TestVoterThatReturnsToADisputeLetsNoHealingDiskEndIt` and `TestDiskThatHealsInADisputeGetsALaggardNoFile` (lab/scenarios);
`TestFileFromBeforeTheOtherSideJoinedSettlesNoDispute` and `TestBallotThatCameSinceTheLastComparisonKeepsADisputeOpen` (upkeep). All failed without the fix. The third passed without it at first, since it watched for less time than a leader waits for an audit to commit.

A model-run test of the fix closed one more race, found by reading and not seen on real processes: a ballot waited for the next report, so a replacement could reach the wrong side ahead of it.
A new ballot now goes out at once, on the link that the replacement takes later (`TestANewBallotGoesOutBeforeAnythingIsDoneAboutIt`, raftnode, which failed without that). Outvoted disks still healed after a verdict.

A model-run test of the prompt ballot ran frequent audits through 26 faults and 13 swaps, with no mismatch and no replica left stuck.
