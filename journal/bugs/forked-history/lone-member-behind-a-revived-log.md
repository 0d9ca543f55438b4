# A lone member did not stop voters that had revived the end of a log

**Status:** replaced by [waiting for an operator](../../decisions/membership/forks-wait-for-an-operator.md), which ranks no histories.

**Found by** a model-run test of [an earlier fix](voters-serve-on-after-proof-of-a-loss.md).

**How it showed.** Two voters of three were reverted to a snapshot with a failed leader's last entries. The third had the later writes. It set its disk aside, and the two served on.

**Cause.** The reverted side went further in the shared epoch, and so passed for the elder. A sound majority has the same epochs beside a member of a false history, so `epoch.OverruledIn` was used only for read replicas.

**Fix.** A side names the members that have a link to it. If those are most of the lone member's own voters, one of them has forgotten what it committed, whatever the clocks say. Then `OverruledIn` counts (`fork/loss.go`).
It does not count while the lone member's ID has a link too, as that one is a copy.

**A failed try** used `OverruledIn` unless the member was a sole voter or had joined after the fork. In the unit test it stopped three sound majorities: beside two of five that were reverted to when there were three, beside removed voters, and beside a copy.
It also missed a member that had joined in the lost history.

**Cost.** One field in a peer call. If a revert is undone on most voters, one that keeps the false history can now stop them until `swapline resume`, as they have lost what they committed with it.

**Left.** The member that is called may have links from half of the lone member's voters or fewer, after a change of voters or in a partition. Its epochs, members and links are then those of a sound majority that has outlived a revert of its earlier voters.
Only the sound one had committed its further entries before its next leader, and no disk records that. Each epoch could record its leader's commit index. That changes the file and every message with a history, and has not been tried.
By reading, it would also mend `epoch.Elder`, which favours the revived end when both sides have a majority.

**Tests.** `TestALoneMemberStopsVotersThatRevivedTheEndOfALog` (lab/scenarios) failed without the fix. `TestALoneMemberShowsALossBehindARevivedEndOfALog` (fork) also has the sound majorities.
`TestALoneMemberWithOtherVotersShowsALossBehindARevivedEndOfALog` is expected to fail.
