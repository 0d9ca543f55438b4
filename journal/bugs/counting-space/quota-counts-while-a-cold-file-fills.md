# The quota counted history while a cold file filled

**Status:** fixed.

**Found by** a model-run test of [the fix that bounds a step](quota-rule-loses-retention-after-a-restart.md), which caused it. No release has it.

**How it showed.** One voter had a quota of 768 MiB, 66% of it from a first load. It took 30 to 45 MB/s of overwrites, and its files were dropped from the page cache every 100 ms.

| Build | Runs | Peak in use | Slowest write |
|---|---|---|---|
| Before that fix | 4 | 87 to 90% | 57 to 90 ms |
| With it | 2 | 101 and 102% | 917 and 1,644 ms |
| Now | 2 | 90 and 92% | 69 and 79 ms |

No write failed, but one that waits 3 s for room is refused. With a warm file both earlier builds peaked at 77%.

**Cause.** A step read the oldest changes to count what they would free, and only a full file ended that. A first load frees nothing, so much of it was read before
the floor rose, and the sweep then read it again. The count is also deferrable work, so busy processors can slow it as a cold disk does. No run tried that.

**Fix.** After 200 ms the count ends once the file has grown into a 16th of the room left. The step then takes all that the growth has made due, as in the last release.

**Cost.** Such a step can take history that would have fitted. At 24 GiB and 9 MB/s the count has over 50 s first.

**Test.** `TestQuotaStopsCountingOnceTheFileOutgrowsTheCount` failed without the fix.

A model-run test of the fix crashed three voters three times, and flooded their quota of 64 MiB after each start. All 30,560 writes of 16 KB succeeded, with no alarm. The files stayed in the page cache, so no cold disk was tried.
