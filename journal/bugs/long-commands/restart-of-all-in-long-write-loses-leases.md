# Token holders lost their leases when all voters restarted in a long write

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model's reading of [an earlier fix](restart-in-long-write-refuses-tokens.md). A model-run test then showed it, and a second cause.

**How it showed.** All three voters were killed in a long write and started again. With a token TTL of 8 s, each refused keep-alives for all of the 6 s that were watched.
With the default TTL, in one run of two, each took them and answered none.

**Causes.**

1. A voter whose wall clock was a quarter of the TTL ahead of the token clock refused every token until its vote was applied, and the vote waited for the write.
   The same happened at one voter if the write closely followed a longer one, whose time no peer vouches for.
   And a voter that had first to replay that earlier write refused every token until it had caught up: for over 6 s, in 2 runs of 2.
2. The new leader's window was open until its applier came to the write again. The votes got into the log behind it. A vote may end any token, so no keep-alive with a token could be forecast.

**Fix.** A voter refuses only the tokens that have been idle for a TTL by its wall clock or by the votes. The others live however the vote goes, which an old file can show too. And a new leader
counts a wide command in its log as long until that is applied, so nothing but keep-alives gets in behind it, after any election.

**Cost.** A new leader reads the entries that it has not applied once more. If one of them is wide, other writes enter the log only after it is applied.

**Still open.** No use can be reported behind a long write. If that has run for a token TTL, the restarted voters cannot tell a token in use from an idle one, and refuse both. The same goes for one voter just after such a write.
Letting reports pass the write would have the forecast extend and end sessions, where a mistake accepts an ended token. `TestTokenInUseOutlastsARestartOfAllVotersInAWriteLongerThanItsTTL` is expected to fail.

The cluster now [keeps the lease](lease-expires-as-the-write-that-held-its-holder-ends.md) until after the write. That does not help Go's client, which has given up by then.

**A failed attempt** had a restarted voter take any write in progress as the reason for all of the missing time. The open test then passed. But a token that had been idle through an outage
of two TTLs was accepted, and `TestIdleTokenEndsWhileAMajorityIsStoppedInALongWrite` failed. The disks cannot tell the two cases apart: the keep-alives behind the write name their token, but no time.

**Considered, and not built.** [A peer's reserve](login-at-a-replica-with-no-reserve.md) is no help when all restart, since its keys were in memory. Taking a keep-alive behind the write
as a fresh use would accept its token after an outage of any length. Each voter could instead note on disk, outside the log, how long the write has run with a majority.
That might tell the cases apart, but it is a new stored record, and a wrong one would keep ended tokens alive.

**Tests.** `TestVotersThatAllRestartInALongWriteRenewLeasesOfTokenHolders` (lab/scenarios) and `TestAfterARestartOnlyATokenThatMayHaveEndedWaitsForTheVote` (token) fail without the first fix.
`TestOnlyKeepAlivesEnterTheLogBehindAWideCommandOfAnEarlierTerm` (serve/write) fails without the second, and so did the scenario in 4 runs of 4.

A model-run test of the fix had eight elections around a wide write, by kills, pauses and handovers. Writes went on within about 2 s of each.
A voter that was restarted while cut off answered none of nine kinds of call with a young token that had ended while it was down.

**Closed** from cluster version 4, by [proposing steps](../../decisions/writes/proposing-steps.md). No test named above is expected to fail any more.
