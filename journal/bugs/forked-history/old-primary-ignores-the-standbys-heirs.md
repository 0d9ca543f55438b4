# An old primary served on once the promoted region's voters had been replaced

**Status:** fixed.

**Found by** a model-run test of replacements on real processes.

**How it showed.** West was forced, and its machines were then replaced. East came back with every link up, and both took writes.

**Cause.** East asks only the registered addresses, which were dead. The heirs called east, but it heeded a caller only if its own log had lost the registration.

**Fix.** East also heeds a caller whose cluster was founded by replicas that east still registers. From cluster version 7 the takeover records their peer URLs, which covers members that were added, removed or moved. Before that, the heirs' lists of former holders show it.

A voter that starts, and does not hear most of its standby following, waits 2.5 s for such a call. So it serves nobody from its old disk, and the manual says so again.

**Not chosen.** Going by the region's name alone would make a primary yield to replicas that it has since registered others in place of. Comparing serial numbers is only a guess, since both sides raise them.

**Cost.** A voter restarts up to 2.5 s later while most of its standby is out of reach. The record of regions has one more field from version 7.

**Tests.** `TestAnOldPrimaryThatStartsWithinReachServesNobodyWhereverTheNewVotersAre` (sim) failed without the fix. `TestAPrimaryYieldsToNoHeirsOfAStandbyThatItHasRegisteredAnew` holds its limit.
