# A quota by the manual's rule does not keep the whole retention

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** Three voters took 1 MB/s of overwrites under a retention of 60 s, with a rolling restart after 80 s. One run for each figure:

| The rule's factor | Least history, with the restart | Without |
|---|---|---|
| 1.1, as in the manual | 59.0 and 52.4 s | 59.2 s, and 3 compactions for the quota |
| 1.12 | 53.5 s | 60.1 s, and none |
| 2.1 | 60.2 s | Not run |

Where a few large writes came before the restart and many small ones after it, a revision went at an age of under 1 s of 8. Clients are told that it is compacted, so no answer is wrong.

**Cause.** A replica keeps its sightings of revisions in memory. After a restart it compacts nothing for one whole retention, and history grows past the rule's room.
The quota then sheds an eighth of the revisions at a time, whatever their sizes, and the rule has only a tenth to spare.

**Fix.** A step of the quota frees no more than the file has over 70%. The leader walks the changes that the sweep has yet to pass, and adds up the versions that they replaced,
whose lengths are in the extents' tables. So what is compacted but not yet swept counts too, which was the loss without a restart. An eighth of the revisions is still the most that a step takes.
It needs no clock and no stored state. A file that is full is handled as before.

The same run, with 1,000 overwrites a second and the rule's 1.1, once for each figure:

| Values | Least history before | Now | The quota's compactions, before and now |
|---|---|---|---|
| 1,000 bytes | 51.8 s | 60.0 s | 6 and 40 |
| 50 bytes | 48.2 s | 60.1 s | 9 and 63 |

**Cost.** More and smaller compactions, and the leader reads those changes once before the sweep does. One voter with a quota of 256 MiB, 60% of it live, took a flood of overwrites:
its peak was 82% in three runs before, and 82, 84 and 88% now. No write failed. Nothing was measured at 24 GiB, or on a cold disk.
If a burst fills a small file before the sweep has freed that room, the steps for a full file still take a quarter of the revisions. No run showed that.

**Failed tries.** The first version counted each change's own size. The keys of a first load then counted as history, and the flood's peak was 90 to 99%. Leaving those out gave 87 to 90%.

**Not built.** Stored sightings need the time of day to count downtime, and a clock that was set forward would then compact early.

**Tests.** `TestQuotaByTheManualsRuleKeepsTheRetentionThroughARestart` showed it in 4 of 4 runs without the fix. `TestUnsweptCountsWhatEachChangeMakesGarbage` has the sums.

A model-run test of the fix found that [a cold file could fill during the walk](quota-counts-while-a-cold-file-fills.md). Floods, churn, long keys, values of 1 MB, swaps and
a mix with each release gave no failed write, no alarm and equal hashes. With a quota of 32 MiB and values of 1 MB, one voter took 169 MB/s where it had taken 214, in one run each.
