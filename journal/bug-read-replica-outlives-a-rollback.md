# A read replica went on with writes that the voters had lost

**Found by** a model-run test of the operator's tools. **Two cases are open.**

**How it showed.** A sole voter's volume, or the volumes of three together, went back to a block snapshot, which the voters cannot detect. A read replica that had not gone back passed `/readyz`, gave the lost writes to linearizable reads,
and denied writes that were acknowledged after the revert. Once the voters passed its index it applied their entries on top of its own. That showed in 6 of 6 runs, and not in one without the revert. The next audit replaced it.

**Cause.** A feed was opened by index alone. Members compare terms, and read replicas did not.

**Fix.** The request names the last entry in the replica's file. An upstream whose history rules that entry out declines. If a current voter does so and nobody accepts, the replica keeps its disk and fetches a file.
An upstream in an earlier term than that entry declines too, and passes on no request. That alone costs no disk, since a leader that has just been deposed looks the same.

**Cost.** Two optional fields in the feed's handshake, which earlier releases ignore. A read replica whose voters went back to an earlier term refuses linearizable reads until they pass its index or its term.

**What is left.** If the voters use the lost writes' term again, the terms agree, and only the audit finds the difference. A comparison of the entries themselves has not been tried; it would need the replica's last entry, which a swap or a trim takes away.
A wrong moment just after a quick rollback [is fixed](bug-read-replica-answers-just-after-a-rollback.md).

**Tests.** `TestReadReplicaWithWritesThatTheVotersLostKeepsItsDiskAndFollowsThem` gave a wrong answer in each of its three cases without the fix. `TestReadReplicaGivesNoWrongAnswerAfterARollbackThatReusesATerm` is marked as a known bug.

A model-run test of the fix found [two ways past it](bug-read-replica-slips-past-the-comparison-of-terms.md), both closed. No sound read replica was doubted under kills, pauses, swaps and upgrades. An upstream of an earlier release compares nothing.

**Two ways that were weighed for the reused term, and not built.** Comparing entries fails where the last ones are alike, as markers and repeated keep-alives are, and while the replica is ahead of the voters.
The other way is never to use a term again: a voter that starts, and hears of no leader, raises its term to a figure from the clock. Raft allows that at any time, and a wrong clock leaves things as they are.
It would cover voters and `accept` too. But a late starter could depose a leader that has just been elected, and `voteRefused` and `votesAwaitDisks` count terms from the last leader's.
