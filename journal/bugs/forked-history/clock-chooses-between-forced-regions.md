# A clock chose between two regions that were both promoted by force

**Status:** fixed.

**Found by** a model-run review, from reading.

**How it showed.** If both regions were forced in a switch, the one whose order had the later wall time stood. The other gave up acknowledged writes by itself.

**Cause.** The clock stood in for an order that does not exist: neither cluster descends from the other.

**Fix.** Each takes a mark with the other's name, and refuses clients. `swapline resume` has the chosen one list the other as replaced, as between two restores, and the other then yields. If both are chosen at once, each has a new name, and both stop again. A replica whose own promotion has founded nothing yet still yields, since it has acknowledged nothing.

**Not chosen.** Asking that the rival has had a majority, as for yielding, would leave a lone replica of it stopped with nobody to choose against it.

**Cost.** Both regions are down until an operator chooses. A card has two more fields.

**Tests.** `TestTwoForcedRegionsStopUntilAnOperatorChoosesEither` (sim) failed without the fix. `TestOfTwoClustersAtMostOneYieldsAndNoClockDecides` and the simulator's split in a switch replace checks that required the later to stand.

**A model-run test of the fix** left the later region on release 6. That one served on, and after the other was chosen, both did. So a member now also tells its rival to stop, with the notice that release 6 takes from another cluster of its store, and asks it for its lineage.
That covers a region which cannot dial the other too. The story "only one can dial" failed without it. A region on release 6 whose order was the earlier [needed another fix](release-6-steps-down-by-the-clock.md), and one on release 5 takes no such notice.
