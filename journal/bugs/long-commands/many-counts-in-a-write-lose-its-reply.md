# A transaction of many puts and counts was applied, and its reply was lost

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** With `--max-txn-ops 32768`, a transaction of 16,384 puts, each followed by a count of one key, failed after 7 s with `the write was applied, but its reply could not be read`.

**Cause.** A count in a write's reply takes all later changes off the index's total. Each count walked them anew.

**Fix.** A count tries that walk and a walk of its own range in turn, with a growing allowance of steps, so it costs a few times the shorter one. That alone left 16,384 counts of the whole prefix as slow as before (etcd 3.7.4 times out on those too). So a reply with several counts counts the keys between the ends of their ranges once, and then follows the transaction's changes (`state/running.go`).

**Failed try.** Going on from the count before helped only while the range stayed the same.

**Cost.** A count whose range and later changes are both long takes a few times more steps than one walk. Counts at a past revision still each walk their range.

**Tests.** `TestCountsBetweenManyPutsAreExactAndTakeFewSteps` and `TestCountsOfManyLargeRangesBetweenPutsTakeFewSteps`.
