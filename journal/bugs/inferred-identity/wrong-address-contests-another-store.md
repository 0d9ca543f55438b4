# A wrong address in one store stopped another

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md#a-wrong-address-from-an-old-release-stops-another-store).

**Found by** a model-run test of the fix for [founders that were all wiped](wiped-founders-found-again.md), which caused it.

**How it showed.** Two stores shared member names and the default token. A stopped member of one was given its namesake's address in the other. That other store then refused clients until it was restarted. Its data was whole.

**Cause.** One founder with a member's name and address was enough for a contest, though that address was only an operator's word.

**Fix.** From cluster version 3, an update records its time in the member, until that member has run at the new address and says so. Meanwhile the address counts only against a cluster that is younger than the update.
An older one cannot have been founded in that member's place. Each side measures its age by its own clock, and a clock from before 2020 spares nobody.

**Not chosen.** No contest from a cluster that has a leader, or none where the other founders have members' names at other addresses. Each would let an empty cluster go on answering beside
a healthy one whose founders were replaced. Contesting only where a member was reached would do the same for founders that lose their disks during a move, and a member that was away would not know what the others had reached.

**Cost.** One more change of members after each move. Empty machines that found a cluster first, and are given to the members by an update only afterwards, are not contested: that is the very history of a wrong address.
Until a moved member arrives, a clock that is set by more than the time between the update and the founding can decide wrongly.

**Tests.** `TestWrongAddressInAnotherStoreStopsNoCluster` failed without the fix. `TestFounderThatLostItsDiskInAMoveIsContested`, `TestMemberThatRunsAtItsNewAddressEndsItsMove` and
`TestAMoveIsKeptFromTheThirdVersionUntilTheMemberArrives` (state) hold its limits.

**A model-run test of the fix** gave the wrong address under the second release, and then upgraded. The other store stopped.
Such an update has no time. Sparing every address from before the upgrade would spare wiped founders too, which is worse. Moves among kills, some with the update repeated, found nothing.

**Second fix.** Such an update has a latest possible time, since every release saves the identity with each change of members. This build notes that file's time when it first opens the disk, and the time of each later change of address before version 3.
A cluster that is older than that, and has at most half of the voters' places, is spared. `TestWrongAddressFromBeforeAnUpgradeStopsNoOtherStore` failed without it, and `TestFounderThatMovedBeforeAnUpgradeAndLostItsDiskIsContested` holds its limit.

**A model-run test of the second fix** found that it [spared a wiped first voter too](wiped-minority-is-spared-during-an-upgrade.md). A namesake with the member's client URL is therefore no longer spared.

**Left.** Wrong addresses for most of the voters, before version 3. The file's time is only a bound, so sparing those would spare wiped founders with their usual settings. `TestWrongAddressesOfMostMembersFromBeforeAnUpgradeStopNoOtherStore` is expected to fail.

**A third cause,** found by reading. The other cluster's age was compared with the update's at the moment when the answer was looked at. A replica that stalled in between, for longer than the time from the founding to the update, contested wrongly.
It now takes the moment at which it asked, so a slow answer can only spare a cluster until the next. `TestALateLookAtAnAnswerMakesNoClusterYounger` (join) holds that.
