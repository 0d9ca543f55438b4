# An accepted voter founded alone, beside newer accepted disks

**Status:** replaced by [a wait for every member](../../decisions/membership/waiting-for-absentees.md).

**Found by** a model-run test of the recovery tools.

**How it showed.** A store grew from one voter to three, and the first kept its list of one. After `accept` on all three, it founded alone from its stale disk while the two others waited for it.

**Cause.** A founder compared settings only with those in its own list.

**Fix.** An accepted disk also asks the members that its file lists and its settings do not. While one of them answers as an accepted disk of the same cluster, it founds nothing.
Only such an answer counts, so a running cluster does not block a trial on a copy of its disk.

**Left.** If the others start later, the short list is exactly the manual's way to go on with fewer machines, and is obeyed. Their disks are not touched, and they say why they wait.

**Cost.** One more round of questions, at most 500 ms, for each try at founding with fewer.

**Test.** `TestAcceptedVoterFoundsNothingWithoutItsAcceptedFellows` failed without the fix.

**Replaced** by [a wait for every member](../../decisions/membership/waiting-for-absentees.md) that is not given up by name, which also closes what was left.
