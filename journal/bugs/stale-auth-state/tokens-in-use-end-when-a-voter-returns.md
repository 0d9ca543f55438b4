# Tokens in use ended when a second voter returned

**Status:** fixed.

**Found by** a model-run test of access control.

**How it showed.** Two of three voters were down for three TTLs. One returned and a client logged in. When the other returned, that token ended.

**Cause.** Each voter votes on how long it was stopped. The first vote was kept for good, and the second made a majority that moved the token clock past every session.

**Fix.** From cluster version 3 the state notes the token time at which the log went on. A majority's jump is added to every session that was opened or extended since.
A vote that finds no majority lapses after 5 s on the token clock.

**Other ways.** Lapsing alone leaves the 5 s. Dropping the votes at the first use lets one read replica's report revive every idle token. Extending sessions to the highest vote lets one wrong clock make them last for years.

**Cost.** A jump after a long outage reads every session once. A use that only a survivor had seen was [still lost](token-in-use-ends-when-a-majority-returns.md) if a majority voted first.

**Tests.** `TestVoterThatReturnsLateEndsNoToken` and `TestOutageThatAMajorityShowsEndsOnlyTokensUnusedSince` failed without the fix. `TestOldVoteOfAWrongClockSparesNoTokenFromALaterOutage` guards the other side.
