# Watchers behind one slow link held a distant watcher to their own pace

**Status:** open in part.

**Found by** a model-run test of the limits on release 6. Beside a hundred watchers on 200 Mbit/s, one that was 20 ms away on a free link ended 19 s behind.

**Cause.** All connections shared one window, which shrank to the slow link. A waiter goes first only if its probe is acknowledged before an earlier write, which a distant client's never is.

**Fix.** Only connections at about the same distance [share a window](../../decisions/watches/sharing-the-link.md#a-window-for-each-distance). On real processes that watcher is now at most 120 ms behind.

**What is left.** A watcher as near as the rack, whose round trips are all 4 ms or more over its shortest, looks just like one of the rack's. Its probes pass nothing, so it gets their pace. That was seen only in the model.
`TestAFreeClientPassesASlowCrowdThoughItsRoundTripsAreFarOverTheShortest` is expected to fail.

**Cost.** On a full link, distant crowds get less than before beside near ones. A stream asks the kernel for its round trip at each large write.

**Tests.** `TestACrowdBehindASlowLinkOfItsOwnHoldsUpNoDistantClient`, and for what the window protects, `TestCrowdsAtManyDistancesKeepOneShortQueueAndStarveNobody`.
