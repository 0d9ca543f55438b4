# Voters that heard of a choice at second hand used the lost revisions again

**Status:** replaced by [waiting for an operator](../../decisions/membership/forks-wait-for-an-operator.md), which ranks no histories.

**Found by** a model-run test of [an earlier fix](accepted-loss-stops-later-voters.md), which had caused it.

**How it showed.** The resumed voter greeted one that had never stood off, and crashed. Two others ended their standoff on that one's word. A resumed watch then got 6 of 25 events, and no error.

**Cause.** A greeting carried the accepted loss without the revision to skip to, so only the resumed voter would have asked for the skip.

**Fix.** The greeting carries both, and they are saved together.

**Cost.** One field in a greeting.

**Test.** `TestVotersThatHearOfAChoiceAtSecondHandSkipTheLostRevisions` (lab/scenarios) failed without the fix.
