# A token that had ended opened a lasting watch at a replica that was cut off

**Status:** replaced by [a linearizable check of every new watch](ended-token-opens-a-watch-at-a-late-replica.md).

**Found by** a model-run test of the fix for [new watches without a read index](../cut-off-replicas/new-watch-hangs-without-a-read-index.md).

**How it showed.** A voter was cut off for 8 s, with a token TTL of 3 s. The leader refused the token, and the voter opened a watch with it. Once the link was back, that watch got 639 events from after the token's end.

**Cause.** A new watch was judged by the replica's own file, which had not heard of the end. A lost right ends a watch when the news arrives, but a token's end does not.

**Fix.** A replica that is not following its cluster judges a new watch with a token by a linearizable read.

**Cost.** Such a watch waits while its replica is cut off or has no leader, where it was opened and heard nothing. At a replica that lags it takes a read index.

**Test.** `TestEndedTokenOpensNoWatchAtAReplicaThatIsCutOff` failed twice of twice without the fix.

A model-run test of the fix opened watches with a token in long writes, elections and swaps, at a read replica, and beside voters of either release. None was refused or hung.
At an idle voter that had lost only its link to the leader, one waited up to 1.6 s, against 19 ms before. Of 16,000 that an ended token asked for as 40 cuts healed, none opened.
By reading, it found that a returning voter can count as following if a heartbeat comes before any report. So a watch with a token that has had to wait is now judged by a linearizable read in any case.
`TestWatchWithATokenThatHasWaitedIsJudgedAfresh` (serve/read) fails without that.

A later model-run test showed it on real processes, at a voter whose peers' messages began to come 2.4 s late. `TestEndedTokenOpensNoWaitingWatchAsALinkReturns` failed five times of five without the rule.
The reader and the hub each had half of the rule, and `Reader.MayRead` now has both.
A watch that arrives while a voter counts as following is still judged at that voter's present, as the manual says of a replica that is behind. With such delays, watches opened for up to 2.7 s after a change of password.
Each ended when the news arrived, and none got the write that came after the change.

A token that had only expired opened a lasting watch in that way, so [every token now takes the read](ended-token-opens-a-watch-at-a-late-replica.md).
