# A partial replica took its new upstream for one of another history

**Status:** open in part.

**Found by** a model-run [cold start on 100 machines](../../measurements/the-tree-on-many-machines.md). 15 of 376 partial replicas left their upstream just after their file, and attached again within 0.1 s. No answer was wrong.

**Cause,** from reading. A partial replica requires its feed to stop at every read index that it was given. Only its own upstream arranges that. Indexes from a stand-in or the last upstream were dropped when a feed began, but one that arrived a moment later stayed, and the feed passed over it.

**Fix.** While there is a feed, only its upstream's indexes hold. Any other is refused, and the round asks again.

**Test.** `TestAStandInsLateReadIndexDoesNotEndTheNextFeed`.

**Cost.** One more round trip for the reads that are under way at that moment.

**What remains.** In [later cold starts](../../measurements/the-cold-start-again.md) the old build did it once among 800 partial replicas, too seldom to show the fix's effect. With the fix it happened once among about 6,300 in six runs, and that log was not kept. So there is a second cause, or this was not the cause. I could not reproduce it, and no test shows it.
