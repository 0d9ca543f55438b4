# A limit changes the order of ties in a long sorted range

**Status:** open. See the [known issue](../../../docs/known-issues.md#a-long-sorted-range-with-a-limit-breaks-ties-unlike-etcd).

**Found by** a model-run comparison with etcd 3.7.4, in which 78 of 720 sorted ranges differed. The replicas agreed with each other, and the samples had the right sort values.

**Cause.** etcd holds the whole range, sorts it once with an unstable sort, and cuts it. Swapline sorts alike, but also drops losers on the way, so that its memory follows the limit. An unstable sort's order of ties depends on all its input.

**Why it stays.** No fix was built. The answer is sorted as asked, and each way to etcd's accident is worse than the difference:

| Way | Against it |
|---|---|
| Sort once | A list of the ten newest among millions of keys would hold them all, and be refused where it now works |
| Hold only each key's sort value, then scan again for the winners | Memory still grows with the range, by whole values in a sort by value, and the scan is doubled |
| Break ties by key | Steady under any limit, but unlike etcd for the short and the unlimited ranges that now agree |

**Test.** `TestALimitChangesNoOrderAmongTheTiesOfALongSortedRange` is expected to fail. It does require the right sort values.
