# A replica that stopped forgot the last uses of tokens

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md#a-rarely-used-token-can-end-early).

**Found by** a model-run test of access control.

**How it showed.** 7 of 10 tokens that were used just before a SIGTERM ended 11 s later, with a TTL of 20.

**Cause.** Uses were reported every few seconds, and never after the server had begun to drain.

**Fix.** A replica reports once more after the drain. Against crashes, it reports at once the use of a token that has less than a TTL left.

Still open: a use is answered before it is reported. So a replica that crashes within that commit, or stays cut off, loses it. Closing that for a crash would make such reads wait for a write.
For a replica that stays cut off no fix is possible: the others see the same log whether the token was shown there or was idle, and an idle one must end.
A second model checked both, and agrees. The other way out is to refuse a token that has under a TTL left until its use is committed. That would stop serializable reads
at a cut-off replica and reads in a long write, which are both promised.

**Cost.** A stop can take 500 ms longer if there is no leader. A replica makes up to 20 small reports a second while rarely used tokens come in.

**Tests.** `TestReplicaThatStopsForgetsNoUseOfAToken` failed without the fix. `TestOnlyAUseThatACrashMustNotLoseIsReportedAtOnce` has the rule, and `TestUseAtAReplicaThatCannotReportItExtendsAToken` is expected to fail.
