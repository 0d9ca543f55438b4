# The table of replies raised the space alarm, and it stayed on an empty store

**Status:** fixed.

**Found by** a model-run test of the limits on real processes.

**How it showed.** A batch job on Swapline's client rewrote 4,000 small keys, and ran again and again. Under a quota of 8 MiB, run 51 got `NOSPACE`, and deleting every key did not clear it.

**Cause.** Each new client draws new slots. A slot could go only after 8 million more entries, and only when another was written, which the alarm refused.

**Fix.** If giving up history is not enough, the leader has the older half of the table forgotten, and then all of it. Each such entry (kind 200, from cluster version 7) looks at 4,096 slots, and raises a floor. An ID from below the floor that has no slot is refused, so no write applies twice. A table under 1% of the quota, and under 1 MiB, stays.

**Not chosen.** Leaving the table out of the quota's figure would need a count in the state, and would let the file pass a small quota by 340 MB. Forgetting replies before history would make outcomes unknown on every store that merely has too much history.

**Cost.** A write whose reply is lost at that moment keeps an unknown outcome. While the table grows, it pushes history out first. Each new slot takes one more lookup: in `BenchmarkIDs`, with every slot new, 10.3 to 11.0 µs a write before and 8.9 to 11.1 after, on a busy machine. A cluster below version 7 still has the bug.

**Tests.** `TestTheStoresOwnTablesRaiseNoAlarm` (upkeep) failed without the fix. `TestAWriteWhoseSlotWasForgottenEarlyIsNotAppliedAgain` (state) holds the floor.
