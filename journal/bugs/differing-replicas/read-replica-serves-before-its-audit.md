# A read replica of the wrong side answered until it was audited

**Status:** fixed.

**Found by** a model-run test of the fix for [audits with no verdict](undecided-audit-goes-on-serving.md).

**How it showed.** In a dispute, read replicas gave serializable reads of either side's state. After it they gave linearizable ones, until [the audit that follows](read-replica-outlasts-a-dispute.md) had finished.

**Cause.** A read replica knew nothing of a dispute.

**Fix.** A voter says in its beats that it is in dispute. A read replica whose upstream is unfit searches anyway. If no replica is current, and most voters that answer are in dispute, so is it.
That lasts, through restarts, until a verdict agrees with its hash or it takes another file. Every member that has seen a dispute, its own or another's, owes an audit after it if it leads.

**Also considered.**

| Way | What is against it |
|---|---|
| Voters give no read index until the audit's verdict | A slow read replica is still hashing then |
| Any upstream in dispute puts those below it in dispute | One wrong voter in an upgrade would stop read replicas that have right ones to follow |

**Cost.** No serializable reads at read replicas in a dispute, and none after it until each has hashed its file. One that restarts in that audit, or whose voters all restart before it, waits for the next.

**Left.** A read replica that was away for the whole dispute answers until it has hashed, as any replica does before an audit finds it.

**Test.** `TestReadReplicasAnswerNothingFromADisputeUntilTheyAreAudited` (lab/scenarios). It failed without the fix.

A model-run test of the fix settled disputes in six ways, each with four read replicas. All resumed, except those that were down until every voter had restarted.
That wait and the replica that was away were [fixed later](read-replica-misses-a-dispute.md).
An audit at every start would shorten both, but would add a pass over every file to each restart. Letting read replicas call audits would let a thousand of them keep the voters hashing. Neither was built.
