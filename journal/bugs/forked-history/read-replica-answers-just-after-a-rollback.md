# Read replicas gave lost writes for a moment after a quick rollback

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** Three voters were reverted to an earlier term, and were back in under a second. A tree of five running read replicas gave linearizable reads a value from before the revert, in 3 of 13 runs.

**Cause.** Terms are compared when a feed opens, but a replica can get a read index without a feed. Its file was past that index, so it took itself for current.

**Fix.** A read index covers all that any replica had applied when it was asked for. A read replica now refuses a round whose index is below what it had applied before asking.
Members are left alone, since raft compares their logs. By reading, a moment is left if the voters also pass the replica's index within that second.

**Wrong guesses.** A sole voter with three readers never showed it, in 12 runs. With three voters the test showed it in 7 of 20 runs at d26ecbb and in 0 of 16 at 45f3ba3,
so 3fe81d9 seemed to have closed it. Sixty more runs at 45f3ba3 showed it 17 times.

**Cost.** One comparison in each round. Serializable reads are as before.

**Test.** `TestRunningReadReplicasGiveNoWrongAnswerJustAfterAQuickRollback` (lab/scenarios) showed it in 17 of 76 runs without the fix, and in 0 of 72 with it.

A model-run test of the fix logged each such refusal, in five runs with six chained read replicas and long writes, three of them upgrades. There was none in 138 faults, 63 swaps and 442 attachments to an upstream.
It also tried the moment that is left, with voters that pass the index at once (90 runs) and with paused readers (23), and got no wrong answer. By reading, the way to the voters is a stand-in that a search found before they all went, which is kept for 0.7 s.

**That stand-in is now dropped** by the first search that finds none. It was the way: with the check of the index taken out, the test above showed wrong answers in 17 of 66 runs, and in 0 of 66 once the stand-in was dropped.
`TestAStandInLastsOnlyUntilTheNextSearch` (cluster/follow) holds the rule. Requests then wait for the next search that finds one.
A stand-in still went uncompared from one search to the next, which [is fixed too](paused-read-replica-answers-after-a-rollback.md).

A model-run test of that change saw its unit test fail without it, and ran four scenarios of read replicas after a rollback. It found no fault.
