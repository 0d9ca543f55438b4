# A replica that differs answers wrongly until it hears of an audit

**Status:** open in part.

**Found by** a model-run review of the known issues.

**How it showed.** A replica whose value was changed under a valid checksum served it for up to ten minutes, however small the store. A read replica that is cut off serves it until its link returns.

**Cause.** Only another replica's state can show the change.

**Fix, in part.** By default an audit now comes after a second for each MiB in use, from one minute to ten. That costs a small store a log entry and a hash each minute.

**A second fix,** for stores of any size. Every 5 s the leader hashes up to 16 MiB of what it has just flushed, and each replica with a whole file compares its own (`upkeep/sampler.go`). A difference only asks for an audit, which alone gives verdicts.
That covers a value from its arrival until it is on disk under a checksum, and costs reading each write once more. Damage to the index, leases or users still waits for the next audit.

**What no code can mend.** Until it hears from another, the replica has the same inputs as a right one whose clients wrote that value. That one must answer serializable reads from its own file, also while it is cut off, as the guarantees say. So the wrong one answers too.

| Idea, not built | Why not |
|---|---|
| A running hash of applied changes in each heartbeat | It is taken as an entry applies. A value that changes afterwards, before its flush or in a cache, escapes it. The second fix hashes after the flush |
| A replica answers nothing from its start until an audit | Memory goes wrong while it runs. Every restart would wait for a majority to hash the store |
| A read replica that is cut off refuses serializable reads | It breaks that guarantee for every sound one |

**Tests.** `TestASmallStoreIsAuditedEveryMinuteByDefault` (upkeep), `TestReplicaThatStoresWritesDifferentlyAsksForAnAudit` (lab/scenarios). `TestReplicaThatDiffersGivesNoWrongAnswerBeforeAnAudit` and `TestReadReplicaThatDiffersGivesNoWrongAnswerInADisputeThatItCannotHearOf` (lab/scenarios) are expected to fail.
