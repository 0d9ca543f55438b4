# A fork waits for an operator

**Status:** current. It replaces the choice of a side in [epochs](epochs.md).

**Problem.** Up to release 5, two members with different histories exchanged their sides, and a rule said which gave way: the younger branch, a side with no majority, a removed member. Each fix of that rule bred another bug.
[The original majority could give way](../../bugs/forked-history/original-majority-yields-to-a-revived-log.md), and [a lone member could not always stop reverted voters](../../bugs/forked-history/lone-member-behind-a-revived-log.md).

**How we knew.** A model-run review gave the reason. Make history P, revert, and make Q; or make Q, revert, and make P. But for clocks, the disks are the same, so no rule can tell the original. And even a right guess drops the other side's acknowledged writes.
On real processes of release 5, two majorities with a write each met, and one gave way with no operator.

## Options

| Option | Verdict |
|---|---|
| Rank by the clocks in the epochs, and patch each exception | Release 5. It took `Elder`, `LostIn`, `OverruledIn`, a search of the log for removals and two kinds of stand-off, and left two known losses |
| Rank by each leader's commit index | A new leader's index lags what was acknowledged, and both sides can begin at one index. It loses writes |
| Let a side with no client's write give way | A stray expires leases within seconds, so it nearly always has one |
| **Everyone stops, and an operator chooses** | Taken. [The manual](../../../internal/cluster/join/README.md#epochs-and-forks) has the three rules |

**The cost.** A stray that has committed alone stops a sound store until one command, and then every watcher lists again. Only a replica with the cluster's random ID can do that.

## Where the code differs from the model

- **A choice opens no real epoch.** Epochs begin with terms in the log, the file, a poll's answer and the fate of a write, and an epoch in the middle of a term would have touched all four.
  The choice has a random ID instead, which names the history until the epoch ends. Before a replica gives way it reads its unapplied log for a choice, since its file can be seconds behind.
- **An epoch with only its first entry also goes by the name before it.** Replicas give way one by one, so those that are left elect a leader in between. By the bare rule, that new epoch would stop the chosen side again. The entry holds nothing.
- **A choice also names the leader's own present epoch.** An election just before it would otherwise leave a mark that it does not close. The first version named only the epoch of the leader's last commit, and one run in six of a reboot's test stayed stopped: the leader had taken the request before its first entry was committed.
- **A leader does not move its commit index** to a follower's higher one, as raft has no call for that. It raises its read index, and reads wait until it has committed that far again.
- **A disk that was set aside is tested too.** Its successor shows it to the members, and then tests it against its own first file.
- **A disk with no entries stops nobody.** Its history is only that of the leader which admitted it.

**A false conflict.** A file or a partial replica also shows a fork by its revisions, where digests are gone. The first version took every such sign for a conflict. But a replica that has applied the same entries wrongly has other revisions too, and a test of disputes stopped a sound store that way, once, on busy cores.
Where the digests show the same entries, the replica now sets its disk aside as before, and nobody stops. Where they are gone, the two cases look alike, and the store stops.

**Two wrong messages,** from one run of the simulator. A voter with no disk was not admitted during a stop, said that the cluster had no leader, and advised `swapline accept`. It is now told the reason.
And a replica that lagged took its fellows' epoch for a foreign one and passed that on, so `swapline resume` listed the chosen history among those given up. A first fix kept laggards from judging, but they still passed on the other side's view. A mark now has its index and digest, by which each replica judges for itself.

One wider rule was weighed and not built: to give up every earlier epoch of a marked history too. It would spare a second stop when a read replica returns from further back.
But the same machine snapshot can be restored twice, and the second fork would then give way unseen.

## Release 5

A choice is a command of cluster version 6. At version 5 this build stops and gives nothing up. Release 5 finds no call for exchanging sides, and is never told that a stopped voter is current, so it keeps its disk too.

| Way out at version 5 | Verdict |
|---|---|
| A word in each identity file, passed on by greetings | That is release 5's way, with [its](../../bugs/forked-history/accepted-loss-stops-later-voters.md) [bugs](../../bugs/forked-history/inherited-choice-skips-no-revisions.md) |
| Wait for the version to rise by itself | It never does if the version is held, or a member is gone |
| `swapline resume` raises it, once no member answers as release 5 | Taken. The command says so first |

A loss that was accepted on release 5 still holds. It named only where the histories parted, so it now covers only epochs that opened before the operator spoke. That clock can narrow an old choice, and never make one.
A loss that was accepted at cluster version 4 has no time, and stops the store once more. An open stand-off becomes a mark.

## Measured

The test on appends and read indexes is the one that was there. A read index now also loads one pointer, and a report is compared with the history.
Three voters and 12 clients shared four cores of a busy machine, with data in memory. The builds ran alternately, for 3 s each:

| Median of nine (range) | Puts a second | Linearizable reads a second |
|---|---|---|
| Before | 7,161 (6,864 to 7,368) | 27,361 (18,679 to 32,236) |
| After | 7,138 (6,733 to 7,299) | 27,165 (18,344 to 29,771) |

That shows no difference, and could not show one of under about a tenth in reads.

Of 13 end-to-end cases on reverts and forks, nine passed as they were. Three needed another set-up, since a counter now outlasts the reboot that they stage: a reverted first voter that serves alone, an undone revert, and a read replica that takes a neighbour's file.
Their copies keep the counters with the volume. The undone revert also got the operator's step, and a check that no disk is set aside before it. All three pass. The last case runs release 3 beside this build, which is no longer possible.

The rules do not leave less code in package `fork`, where a saving was expected: the ranking went, but passing marks on, set-aside disks and release 5 came.
