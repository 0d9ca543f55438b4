# A read replica went on with writes that the voters had lost

**Status:** replaced by [epochs](../../decisions/membership/epochs.md).

**Found by** a model-run test of the operator's tools.

**How it showed.** A sole voter's volume, or the volumes of three together, went back to a block snapshot, which the voters cannot detect. A read replica that had not gone back passed `/readyz`, gave the lost writes to linearizable reads,
and denied writes that were acknowledged after the revert. Once the voters passed its index it applied their entries on top of its own. That showed in 6 of 6 runs, and not in one without the revert. The next audit replaced it.

**Cause.** A feed was opened by index alone. Members compare terms, and read replicas did not.

**Fix.** The request names the last entry in the replica's file. An upstream whose history rules that entry out declines. If a current voter does so and nobody accepts, the replica keeps its disk and fetches a file.
An upstream in an earlier term than that entry declines too, and passes on no request. That alone costs no disk, since a leader that has just been deposed looks the same.

**Cost.** Two optional fields in the feed's handshake, which earlier releases ignore. A read replica whose voters went back to an earlier term refuses linearizable reads until they pass its index or its term.

**What that left.** If the voters used the lost writes' term again, the terms agreed, and only the audit found the difference. The second fix, below, is for that.
A wrong moment just after a quick rollback [is fixed](read-replica-answers-just-after-a-rollback.md).

**Tests.** `TestReadReplicaWithWritesThatTheVotersLostKeepsItsDiskAndFollowsThem` gave a wrong answer in each of its three cases without the fix.

A model-run test of the fix found [two ways past it](read-replica-slips-past-the-comparison-of-terms.md), both closed. No sound read replica was doubted under kills, pauses, swaps and upgrades. An upstream of an earlier release compares nothing.

**Second fix.** A term counts elections in its millions, and the rest is the sum of the voters' boots, as the candidate last heard them (`raftnode/terms.go`). A majority that has forgotten a term
has a voter that has started again since, so the sum differs. A candidate moves to that term once it has won its pre-vote, before anything is saved or sent. No clock is read, a late starter deposes nobody,
and histories with different numbers of elections are ordered as before. Members' comparisons gain from it too. Earlier releases follow such terms, and count on by ones.

**Not chosen,** all by reading. Comparing entries fails where the last ones are alike, and while the replica is ahead. A mark of each leader in the file needs a new command, and leaves a gap before it.
A term from the clock at a cold start misses a candidate that never stopped. A random term for each candidate lets the loser of a close election depose the winner, where rivals that know the same boots stand in one term.

**Cost.** Terms are large, and their difference no longer counts elections. They take two or three more bytes in the log's frames and in messages. Rivals that know different boots, or of which one has an earlier release, can need one more election.
Requests for votes are marked as a hand-over's are, so a voter that has heard the old leader since the pre-vote answers them.
After 25 kills of the leader on a busy machine, writes resumed in a median of 0.13 s with the fix and without it, for three voters and for five, and in at most 0.21 s and 0.24 s.

**Tests.** `TestReadReplicaGivesNoWrongAnswerAfterARollbackThatReusesATerm` and `TestReadReplicaGivesNoWrongAnswerAfterThreeVotersAreRolledBackByOneElection` gave the lost write without it.
`TestACandidatesTermDependsOnlyOnItsElectionAndTheVotersRuns` (raftnode) holds the rule.

**Left.** One such rollback in a million repeats the term. A leader of an earlier release can, and this build cannot change what that does: `TestReadReplicaGivesNoWrongAnswerAfterARollbackOfAVoterOfAnEarlierRelease` is expected to fail.
By reading, so can machines that are reverted with their memory, since they go on with no election. No test shows that.

A model-run test of the second fix killed leaders among rivals with different boots, beside the second release and on slow disks, and restarted five voters at once. No term had two leaders.
It found that [a slow candidate held up elections](../slow-or-silent-peers/slow-candidate-holds-up-the-election.md).
