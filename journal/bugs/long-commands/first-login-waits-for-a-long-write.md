# A holder with no live token could not log in during a long write

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** model-run tests of watches and leases, as what [the other fixes](login-waits-for-a-long-write.md) left.

**How it showed.** A first login during a long write got no token for a whole TTL, so a holder that had restarted lost its lease.

**Cause.** A login opens a session, which is a write, and waits for the applier.

**Fix.** From cluster version 3 each replica opens 64 sessions ahead of time, and keeps them extended. A login that has waited 300 ms for the log gets one.
Such a session cannot cover a claim, as its user was not known, and a backup can sign any claim. So its digest is that of a public key. The replica has the
private key in memory, signs one claim with it and drops the session from the reserve. The log gets the hidden form of the token, as of any other. No command, no result of applying and no forecast changed:
the state alone says whether the token is valid, and it ends as any other does.

**Not chosen.** Forecasting the login was [built in part and dropped](long-write-with-an-old-leader-or-no-token.md). Signing many tokens for one session needs no limit, but the use of one would keep
all of them alive. Signed tokens with no session would need a second way to extend and end a token.

**Cost.** With authentication on, a replica writes 64 small entries at each start, and one report in each twentieth of the TTL. Such a token is 129 bytes longer. Each write or keep-alive
with one costs a check of its signature, and so does any call with a made-up token of that form. The login counts as a use, so a crash before that is reported takes off what the write added to the token's age.

**Still open.** A replica that starts during the write has no reserve, and one reserve serves 33 to 64 users. Such a replica now [draws on a peer's](login-at-a-replica-with-no-reserve.md), but they can all be empty.
`TestLoginPassesALongWriteAfterTheReserveIsUsedUp` (token) is expected to fail.

The login still waits in those cases, but the cluster now [keeps the lease](lease-expires-as-the-write-that-held-its-holder-ends.md) for it.

**A failed attempt** at the used-up reserve signed its last session over to every further user. The login then passed the write. But one of those tokens, idle for 100 minutes
of a TTL of 60, was still accepted because another was in use. That is a way in, so it was dropped.

**Tests.** `TestHolderWithNoLiveTokenLogsInWithinItsTTLDuringALongWrite` (lab/scenarios) fails without the fix. It now waits for the reserve before the write begins, and also renews with the new token at every voter.
`token/reserve_test.go` has the rules.

A model-run test of the fix drew 20 tokens in a long write, at three voters and a read replica whose reserves were older than a TTL. Every replica took each at once. They ended with a change of password,
a deleted user, idleness, and authentication going off and on. Eight altered forms were refused, and no data directory held any token's secret part.

**Closed** from cluster version 4, by [proposing steps](../../decisions/writes/proposing-steps.md). No test named above is expected to fail any more.
