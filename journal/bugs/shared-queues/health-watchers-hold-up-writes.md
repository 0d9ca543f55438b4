# Watchers of gRPC's health service held up writes

**Status:** fixed.

**Found by** [a model-run review](../../reviews/review-of-the-split-and-steadier-tests.md), by reading, and later measured.

**How it showed.** A sole voter on two cores of a busy machine took a put every 10 ms, for 6 s. There were four runs before the fix, and two after it.

| Idle watchers | The longest put | Processor time each second |
|---|---|---|
| None | 16 to 97 ms | 0.12 to 0.15 s |
| 50,000, before | 785 to 1,043 ms | 1.1 to 1.4 s |
| 50,000, after | 11 and 14 ms | 0.16 s |

**Cause.** Each watcher made a health check of its own every second, all at the same moment. A check reads the members and takes raft's lock.

**Fix.** Watchers queue by the status that they were last told, and only the first of a queue repeats the check. When it sees a change, the others look in turn.

**Not chosen.** A cached verdict, with which every watcher would still wake each second.

**Cost.** A change reaches the watchers one after another.

**Test.** `TestWatchersOfHealthShareOneCheckAndAllHearOfAChange` counts the checks of 1,000 watchers. It fails if each has a turn of its own.
