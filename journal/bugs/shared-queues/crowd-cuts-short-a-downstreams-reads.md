# A crowd at a voter had its read replicas refuse reads early

**Status:** fixed.

**Found by** a model-run test of [the limit on a crowd's wait](crowd-waits-over-500ms.md), which caused it. It was never released.

**How it showed.** A voter shared one core with six busy loops, and had 5,000 ceaseless readers. An idle read replica that could reach only that voter refused 17 to 18% of its reads in three runs,
half of them within 90 to 130 ms. Before that change it refused 1 to 4%, after 220 ms.

**Cause.** A downstream's request for a read index joins a round of the voter's own readers. The wait in their sockets was taken from that round's time, which left as little as 50 ms.

**Fix.** While the sockets are slow, callers that want only the index get a round of their own, with all its time. In three more runs 2 to 4% were refused.

**Cost.** Up to twice as many rounds at such a voter.

**Test.** `TestSlowSocketsTakeNoTimeFromADownstreamsReadIndex` failed without the fix.

A model-run test of the fix had 3,000 clients read at two followers, which were paused in turn, and at a read replica. None of 549,700 answers was stale.
