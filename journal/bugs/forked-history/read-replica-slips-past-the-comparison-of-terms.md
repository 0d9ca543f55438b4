# A read replica with lost writes got past the comparison of terms

**Status:** replaced by [epochs](../../decisions/membership/epochs.md).

**Found by** a model-run test of [that comparison](read-replica-outlives-a-rollback.md).

**How it showed.** Three voters' volumes were reverted together, and they went on in a new term after an outage of 3 s. In 5 of 25 runs on a busy machine, between 3 and 16 of the 12 or 20
running read replicas still gave the lost write to linearizable reads 4 s later. Some had set their own disks aside, and then taken a file from one that had not.
And a read replica that returned behind the trimmed log swapped a file in over the only copy of the lost writes, in 2 of 2 runs.

**Cause.** A voter counts as current once it hears a leader, which can be before it has applied that leader's first entry. Until then its file ends in the old term, and contradicts nothing.
A feed that it accepted in that moment was never compared again. In the second case, only the log was asked for a term.

**Fix.** An upstream that is behind the replica accepts it, or passes on its requests, only if the replica's last entry is of the present leader's term. A voter also compares the landmarks of its trimmed log.

**Cost.** After an election, an upstream declines those who are ahead of it until it has caught up with them, or they have an entry of the new term.

**Tests.** `TestAnUpstreamVouchesOnlyForWhatItsTermsCanShow` (cluster/follow), and the case "behind the trimmed log" of `TestReadReplicaWithWritesThatTheVotersLostKeepsItsDiskAndFollowsThem`.
Both fail without the fix. With it, the first case gave no wrong answer in 54 runs.

A model-run test of the fix found [a third way past it](read-replica-still-applying-lost-writes.md). No sound read replica was taken for forked in 138 faults, with chains, swaps and upgrades from both releases.
