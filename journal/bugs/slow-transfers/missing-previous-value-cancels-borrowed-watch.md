# A lagging replica dropped its peer's events for lack of one previous value, and a compaction then cancelled the watch

**Status:** fixed.

**Found by** a model-run test of the limits on release 6. A watcher with previous values ended after about 1,480 of 1,601 events.

**Cause.** A lender only names the previous values that the borrower's file has. If one is not in memory, or is very large, the borrower ends the request and asks for whole events. That gave up the lender's view, which alone kept the compacted events.

**Fix.** The lender keeps the view of such an answer for 3 s after its end, and answers from that a request that its file has compacted. The borrower asks the same address again. The protocol is unchanged.

**Two tries fell short.** The first only kept the borrower's turn, and the case failed once in six runs. The second asked the same address, and it failed once in two. Both ended the request first. If the swap had finished by then, the hub no longer held the revisions as promised, and ended their watchers. So the second request is now part of the first, and the case passed six times in six.

**Not chosen.** Reading the borrower's disk would make its watchers wait for a disk that may be why it lags.

**Cost.** The old view lasts 3 s longer. **Left:** an answer of one excerpt is not kept, so a compaction within that round trip still cancels its watchers.

**Test:** `TestNoCompactionOvertakesABorrowerThatMustAskAgain`, `TestTheLastLenderIsAskedAgainThoughAnotherIsNowPreferred`.
