# A clock chose between two regions that were both promoted by force

**Status:** fixed.

**Found by** a model-run review, from reading.

**How it showed.** If both regions were forced in a switch, the one whose order had the later wall time stood. The other gave up acknowledged writes by itself.

**Cause.** The clock stood in for an order that does not exist: neither cluster descends from the other.

**Fix.** Each takes a mark with the other's name, and refuses clients. `swapline resume` has the chosen one list the other as replaced, as between two restores, and the other then yields. If both are chosen at once, each has a new name, and both stop again. A replica whose own promotion has founded nothing yet still yields, since it has acknowledged nothing.

**Not chosen.** Asking that the rival has had a majority, as for yielding, would leave a lone replica of it stopped with nobody to choose against it.

**Cost.** Both regions are down until an operator chooses. A card has two more fields. A region on release 6 still goes by the clock.

**Tests.** `TestTwoForcedRegionsStopUntilAnOperatorChoosesEither` (sim) failed without the fix. `TestOfTwoClustersAtMostOneYieldsAndNoClockDecides` and the simulator's split in a switch replace checks that required the later to stand.
