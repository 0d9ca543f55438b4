# A limit changes the order of ties in a long sorted range

**Status:** fixed.

**Found by** a model-run comparison with etcd 3.7.4, in which 78 of 720 sorted ranges differed. The replicas agreed with each other, and the samples had the right sort values.

**Cause.** etcd holds the whole range, sorts it once with an unstable sort, and cuts it. Swapline sorts alike, but also drops losers on the way, so that its memory follows the limit. An unstable sort's order of ties depends on all its input.

**Fix.** A range with over 4,096 candidates, or 4 MiB of them, has its ties in the order of their keys, with a limit or without. So a limit gives the start of the whole answer. Shorter ranges still agree with etcd.

**Cost.** A long range with no limit had etcd's arbitrary order, and now differs from it. These ways lost:

| Way | Against it |
|---|---|
| Sort once | A list of the ten newest among millions of keys would hold them all, and be refused where it now works |
| Hold only each key's sort value, then scan again for the winners | Memory still grows with the range, by whole values in a sort by value, and the scan is doubled |
| Always break ties by key | Steady under any limit, but unlike etcd for the short and the unlimited ranges that now agree |

**Test.** `TestALimitChangesNoOrderAmongTheTiesOfALongSortedRange` had been expected to fail.
