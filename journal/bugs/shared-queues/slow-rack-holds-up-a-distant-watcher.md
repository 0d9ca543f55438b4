# Watchers behind one slow link hold a distant watcher to their own pace

**Status:** open.

**Found by** a model-run test of the limits on release 6. Beside a hundred watchers on 200 Mbit/s, one that was 20 ms away on a free link ended 19 s behind.

**Cause.** All connections share one window, which shrinks to the slow link. A waiter goes first only if its probe is acknowledged before an earlier write, which a distant client's never is.

**Why it stays.** Nothing was built. Judging the probe net of its round trip is not enough, by calculation: each probe wins one write of 64 KiB, which is 3 MB/s at 20 ms. The fix needs a window for each group of connections that share a queue, and timing on fleets.

**Test.** `TestACrowdBehindASlowLinkOfItsOwnHoldsUpNoDistantClient` is expected to fail.
