# Breaking the five rules on rollbacks and forks

**Status:** current, at b84b8c47 and the fixes below. A model ran this review, and wrote none of the rules' code. It used real processes on loopback, on three busy cores. Most cases ran twice, so a rare race can have been missed.

The search was for a lost write, a false stop, a stop that its command does not end, and a runbook that fails as written. **It found no lost write and no wrong answer.**

## What broke

| Fault | Cause | Outcome |
|---|---|---|
| A restore that was made to end a fork stopped at once. So did another store, against fork-11 | A read replica that starts empty during a stop takes the marks and no file. It then changes its cluster in place, and passed the marks on | Fixed in eb88659b, before it was reported. `TestAnEmptyReadReplicaBringsNoMarksIntoAnotherCluster` fails without that |
| The same, in one of two runs of the second case after that fix | The marks were dropped first and the cluster changed second. An exchange with the old cluster could add them again. The logs fit that, and a unit test shows that a late mark was taken | Fixed: one step does both, and a disk takes no mark of another cluster's epoch. 12 runs of 12 then passed. `TestAMarkThatArrivesAfterAChangeOfClusterStopsNothing` |
| A `swapline resume` that was killed chose a history 15 s later | Its side had no leader, and its request stayed on the disk until one was elected | Fixed in 8e09075f |
| A forced promotion during a stop said only that no replica had answered. The manual's step for two histories could not work | Stopped replicas refuse the command's calls | It is still refused, and now names the ways out (92aae957). A restore from a standby replica's file worked |
| From reading: with three histories, `swapline resume` could give one up without listing it | A mark's flag was inverted on a conflict, which is right only for two | Fixed in f77e6fba. A run with three listed both others |

Left as they are:

- A mark that names a whole cluster (rule 5) could still arrive just after an empty read replica has changed its cluster. That is from reading, and takes one `swapline resume`.
- A sole voter that is reverted to a moment within a stop gives way to the read replica that has the choice. It then exits with the message for copied files, which misleads. Its disk is kept.
- Accepted voters remember a read replica's other history until they restart. The runbook's order works: empty that replica first, then accept again.

## What held

Each fork was made by reverting voters in place and deleting their counters.

| Area | Cases |
|---|---|
| Ending a stop | `resume` on the majority, and first on the minority. `accept` on the minority. A restore from a backup, a read replica's file or a standby's. `accept` of both histories founds nothing |
| Faults during a stop | Kills at five moments of `resume`. A wiped voter. A power cut of five voters with mutual TLS. A full store |
| Leases and watches | A lease of 6 s outlasted a stop of 18 s with restarts, and ended later. A watch ended as compacted |
| Read replicas | Whole, partial and archiving ones on either side, with users. Those of the chosen side kept their disks, also across a trimmed log. Both archives restored the chosen history |
| Disks that were set aside | A copied disk with the lost write stopped the store, and was kept |
| Restores with no false stop | Four of one backup under read replicas in two tiers. Three under a standby and a partial replica. Two while a read replica was down. One after a forced promotion. One on release 5, and then an upgrade |
| Rule 5 | A read replica or a voter of a cluster that was not listed stopped the store. One `resume` ended that |
| Migration | A fork before the cut. Three gaps in the copy, with lagging replicas, stopped nothing |
| Version 5 | A fork while the version was held. Random kills under recorded load, with each restart on either build |
| Rule 1 | Power cuts after a member was added or removed, and with a learner away. All volumes reverted in a reboot: nobody served, and `accept` worked |

`swapline torture` passed 11 runs of a minute: six with three voters and `--together --secure`, and five with five voters.
The simulator passed 157 of 158 new seeds, 56 of them with `revert-with-memory`. Seed 910054 broke "a replica does not freeze" with a read of 808 ms, in a round with a pause and slow disks. Six repeats passed, and the cause was not found.

## The counters and the older reproductions

Of 45 older scripts on reverts, restores and promotions, 41 passed unchanged and four could not set up. One of those needs release 3 beside this build. Adapted copies of the other three passed.

**The two scripts for rule 1 pass for the wrong reason unless they are adapted.** Their reboot clears only `--counter-dir`. The counter in the runtime directory survives, exposes the reverted disks and proves the others, so no voter is ever unproven.
With all counters cleared, both pass on this build and give a stale read on release 5. That adaptation is stricter. Of the other two, one adds the operator's choice and checks that no disk went before it. The other accepts that nobody waits, and also requires the absent replica to join.

A stale lasting counter did no harm, since its name has the random IDs of the cluster and the member. A wiped directory bootstrapped again. `swapline dev` and `swapline demo` left no file there.
The note of the volume does stop a new store on a new volume under the same name and path. That is intended, and the message names the file to delete. Data on a tmpfs can meet it after a reboot.

## The tests that were changed

These verdicts are from reading the changes to the scenarios, the simulator, and the tests of `proof`, `join` and `follow`. The deleted unit tests of the old ranking were not compared case by case.

| Test | Verdict |
|---|---|
| The scenarios that gained a `resume` | They require the same end, and most also the stop before it. As strict as the rules allow |
| `TestRunbookForALostMajorityKeepsEveryWriteThatADiskHas` | Sound. It excuses only records past a storage file's last commit, and searches logs as before. It now trusts the product to read that commit's revision |
| `TestSufficesOnlyWhenNoWriteCanBeForgotten` | Stricter on safety. It leaves the answer open when exactly half of the voters are proven |
| The simulator's `revert-with-memory` | **Was weaker:** the operator resumed whenever any replica failed to answer, which would hide a second stop. One choice must now be enough, and 32 of the seeds above ran so |
| The simulator's `revert-first-voter` | With stray members it resumes as often as asked, so it cannot see a needless second stop |
| The read replica after a restore on release 5 | Weaker by decision: it now waits. It followed once the voters were upgraded |
