# A token in use at a survivor ended when a majority returned together

**Status:** fixed.

**Found by** a model-run test of the fix for [a voter that returns late](tokens-in-use-end-when-a-voter-returns.md). The second release has it too.

**How it showed.** Most voters were down for over a TTL, while a token was in constant use at a surviving voter or read replica. They returned together, and the token ended: 2 of 3 runs with three voters and with five, and 2 of 2 at a read replica.

**Cause.** Their votes moved the token clock before the survivor's report of the use committed.

**Fix.** From cluster version 3, a majority's vote for over a quarter of the TTL does not move the clock by itself. Any replica that has seen it wait for 2 s, the hearing, says so in a report, and that moves it.
Survivors repeat a failed report every 250 ms, and a token that they report in time is spared. Replicas that have just started hold tokens back until the clock has moved, read replicas too, so showing them an idle one revives nothing.

**Other ways.** Letting a late report revive a token would have it end and then work again. Counting the hearing on the token clock fails, as a survivor's first report moves that by minutes.

**Cost.** After such an outage, calls with a token are refused for 2 s longer at the replicas that were stopped. A survivor that takes over 2 s to reach the new leader still loses its uses.

**Tests.** `TestTokenInUseAtASurvivorOutlastsAMajorityThatReturnsTogether` also requires that an idle token ends. `TestOutageThatAMajorityShowsEndsOnlyTokensUnusedSince` has each order of votes and reports,
and `TestReplicaWithoutAVoteLearnsOfAnOutageThatAwaitsItsHearing` guards against revival.
The first version counted only the longer of two outages if the cluster stopped again within the hearing, as `TestOutagesOnBothSidesOfAnUnfinishedHearingAddUp` showed.

A model-run test of the fix confirmed that its test fails without it, and ran it on two busy cores.
