# Watchers that got a large revision together stopped sharing it

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md#watchers-do-not-share-all-of-a-huge-revision).

**Found by** a model-run test of [the fix that brought tails](huge-revision-memory.md). No release had it.

**How it showed.** Current watchers took one deletion with previous values, on four cores. Each figure is from one run.

| Case | Before tails | With tails | Now |
|---|---|---|---|
| 200 slow watchers, 48 values of 1 MiB: peak memory, and the clients' pool | 259 and 68 MiB | 565 and 286 MiB | 263 and 68 MiB |
| 30 watchers, 300,000 keys: the replica's processor time | 4.0 s | 19.6 s | 2.7 s |

**Cause.** Past the streams' 32 MiB, every watcher got a tail, though one copy would have served them all.

**Fix.** While another watcher takes the same events, they stay in shared chunks, until the streams hold 128 MiB or their share of the pool.

**Left.** Past that each watcher has a tail. One whole copy would overdraw the pool and have other clients' writes refused, and watchers that read at different speeds cannot share a smaller one.
`TestWatchersThatGetAHugeRevisionTogetherShareOneCopy` is expected to fail.

**Test.** `TestWatchersThatGetALargeRevisionTogetherShareOneCopy` (watch) fails without the fix.

A model-run test of the fix sent deletions of 40, 100 and 170 MiB, twice each, to 42 watchers on 14 streams: early and late, slow and quick, with different ranges and forms. All 252 deliveries were exact.
