# Epochs, and what happens at a fork

**Status:** current, but for the choice of a side: [a fork now waits for an operator](forks-wait-for-an-operator.md).

**Problem.** Raft names an entry by its index and term. A voter whose disk was rolled back can commit other entries under the same names. Each bug of that kind had got a guard of its own: random terms,
landmarks, eras of boots, a linearizable read as proof of membership, and a note of stray members. Each compared terms in its own way. Two more showed on real processes in 4 of 4 runs, and in the simulator.

| Bug | Cause | Seeds that failed, before and after |
|---|---|---|
| A first voter was reverted, given new members, and then got its right volume back. It stopped the sound majority, joined the false one and deleted its disk | A counter shows that there are two histories, but not which is false. The sound voters obeyed a call to stop | 3 of 8, and 0 of 12 |
| After a rollback, a read replica took a neighbour's file. A new watch there heard 10 of 40 events | The neighbour knew no old terms, and answered "the same history" where it could not tell | 6 of 16, and 0 of 16 |

## The design

- A leader's first entry has a random ID and the time. The file keeps the last 1,024 epochs, about 22 KB, and every former member's ID.
- `epoch.Compare` takes two histories, each with its commit index and its log's end. Beside equal, behind, ahead and forked it has two more answers. *Contending* is two uncommitted ends, which `accept` must not rank.
  *Unknown* is a history older than the other's record. The second bug came from having no such answer.
- Terms can now repeat, so raft's own matching of logs is not enough. Each append carries the leader's epochs from its previous entry on, which is usually one, of about 25 bytes. One term with two IDs is a fork even if nothing was committed.
- Every fetched file is compared in `Store.Fetch`, whoever sent it. A disk that was set aside is compared before it is deleted.
- Members that have forked open no link. They exchange their sides, and each applies one rule to the same pair (`fork/judge.go`).

## Which side goes on

A reverted first voter with new members, and the same voter back on its right volume, are mirror images. Each has two majorities, and one member that both list. No counter, read or list of members tells them apart.

| Rule | Why not, or why |
|---|---|
| Both sides always stop | A mistake with one volume stops a sound cluster |
| Neither stops, and only the shared member refuses | Two histories answer for good, though they can reach each other |
| **The branch that began first goes on** | Chosen. If one branch cut short an epoch in which the other went on, that needs no clock. Otherwise the two leaders' recorded times decide |

Both sides read the same two numbers, so a wrong clock can pick the wrong side but never both. A time from before the last common epoch counts as none. With no times, two majorities both refuse clients until an operator has chosen.

## Tried and changed

- **An entry of its own for the epoch,** after raft's empty one, leaves one entry of each term with no ID. The leader fills raft's entry instead, before it is saved or sent.
- **"Cut short" was first trusted for epochs with no ID.** The second release repeats terms, so the reverted voter looked like the elder, and its sound peers gave way. The rule now needs an ID.
  For such old forks the log is searched for removals, as before. Where the log is gone, the two sides stand off. That case used to answer wrongly for good.
- **Cancelling watchers when the disk is set aside** was not enough. A replica that is cut off sends Go's clients away first, and they came back asking for revision 53 of a history at revision 3.
  The replica now also ends a new watch that starts where only the lost history explains.
- **A property test of the judge** found a pair in which both gave way: an ID that was added before the fork, claimed after it, and removed on one side. A recorded removal now counts as having known it.
- **A blank disk had no history to compare.** In one seed of the simulator, both sides admitted one, and the false side's leader took it over with a higher term. It now holds to the history in the consent that it took.
- **Raising the revision past the lost one, and compacting,** would end every stale watch on every replica. By reading, it lets one returning disk destroy the cluster's history, so it now waits for an operator.

## What stays for cluster version 3

That release hashes every single entry of the file, so the file can hold no epochs beside it. Until the version is raised, terms keep their random part and stand for the IDs. Each replica keeps landmarks in its identity, now also a read replica.
The same function compares both kinds. The runs and eras in the log's note are gone, and are erased at a start, so that the third release finds no list with a gap when it comes back.
That release's members name no history in a greeting. At first that let a reverted first voter, once it had outgrown their counters, tell them that they were removed.
Now a member of which neither the file nor the log has a trace gets no verdict, and a sole voter gives way to it. A sole voter raises its version by itself, after which those peers hang up before they greet.
So the same check runs when a member at an earlier version dials it by its ID for a link, and hangs up.
With other voters it only reports the fork, as the strays of a false history greet a sound cluster in the same way. With a trimmed log it cannot tell them from removed members. The third release's list of runs covered some of both. [Asking the peer](../../bugs/forked-history/reverts-that-went-unexposed.md) has since replaced this.

## Left

- **Sides that never meet.** Two members that a reverted voter was given, and that hear nobody else, have the disks and the messages of a sound majority whose third voter is cut off. That majority is promised to serve.
  `TestVotersThatMissARevertedOnesGivingWayDoNotGoOn` is expected to fail.
- **A watch that resumes on a replica which never had the lost history.** Its request has only a revision, and equals one that etcd's protocol allows.
  `TestWatchThatResumesAfterARollbackSkipsNoEvent` is expected to fail.
- **A leader that is reverted with its memory** goes on in its epoch. That takes [a digest of the entries](entry-digests.md).

A model-run reading weighed these ways to narrow what is left. [One is built](../../bugs/forked-history/voters-serve-on-after-proof-of-a-loss.md), with a jump of the revision.

| Idea | Verdict |
|---|---|
| Voters with no counters wait for their listed read replicas | Their disks equal those after a plain reboot of all, which reboot-3 promises to go on. A dead read replica would stop it |
| Voters stand off once a read replica shows lost writes | Built. The read replica starts afresh once an operator has chosen |
| A sole voter with no counter waits, or takes no members, if its settings name peers | A cluster that grew from one names none. One that shrank to one would wait after each reboot, against reboot-3 |
| The revision jumps to the clock when only unproven voters elect | It would mend the resumed watch, except where reverted counters vouch for the disks. Every power cut would end all watches and the history of keys. It jumps only once a loss has been shown |

**Tests.** `TestCompare` and `TestCompareAgreesWithTheEntries` (epoch), `TestJudge` and `TestNeverDoBothGiveWayOrTwoMajoritiesGoOn` (fork), `TestASecondLeaderInOneTermIsNotFollowed` (raftnode),
`TestUndoneRevertStopsOnlyTheFalseHistory`, `TestTwoMajoritiesOfUnknownAgeStandOffUntilAnOperatorChooses` and `TestWatchersOfAReadReplicaMissNothingInSilenceAfterARollback` (lab/scenarios).
