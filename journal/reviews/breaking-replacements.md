# Trying to break replacements and spares

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A model that wrote none of [the feature](../decisions/membership/replacing-a-voter.md) read the manual and the code of 47c3dcf2, and ran about 40 stories, in the simulator and on real processes.
It ran most of them again after the fixes. The machine was overloaded, so nothing here judges speed.

The voters that were current lost no acknowledged write in any story. The serious faults had one root: **a replaced voter runs on with a voter's settings, and the members no longer dial it.** A removed one exits, so no earlier rule had to think of it.

## What it found

| Fault | How it showed | What became of it |
|---|---|---|
| With no store ID, former voters bootstrap a second, empty cluster, and answer | Replace all three, then empty those three read replicas. On processes too | A replacement that leaves such voters a minority is refused |
| A replaced voter never learns of it, once all whom it knows were replaced too. It advises `accept` or `resume`, which would fork the store | It returns late, on an empty disk, or rolled back beside another | The leader keeps calling the vacated addresses |
| Short outages added up to `--spare-after` | With its link to the leader broken, a voter was replaced in its third outage of 25 s, with a limit of a minute | The leader asks when the others last heard it |
| A learner that only the leader does not hear counted as silent | Reading. The first story for it was wrong: the emptied replica was never admitted, so no member heard it | The same |
| A spare with an unusable `--counter-dir` stood ready, was chosen, and then exited | On processes | It fails at its start |
| After `accept`, an heir with its usual flags was told to take a new data directory. Its disk may be the best one | The runbook, followed to the letter | A message of its own, and both runbooks name the settings |
| A later member at a replaced voter's address passed for that voter. So a removed one did not exit, and a spare that was called off gave up its disk | Simulator | A holder records until when it had the place |
| The disk of a voter that had dropped out of the eight recorded holders was not kept | Eleven heirs in a row | An heir that is removed while it votes keeps its disk |

## What is left

- Former voters that are all rolled back and lose their counters, or a majority of them with their memory, elect a leader before the real one's call arrives, and answer from the old state. In the one such story that was followed to its end, before the fixes, the store then stopped over the conflict. These are cases 2 and 3 of the [fault model](../../docs/guarantees.md#the-fault-model). Replacements make them likelier, since the old machines stay in service.
- A replaced voter's disk cannot bootstrap a cluster. The runbook says so, but the other voters said only that it "has not answered". They now give the reason.
- The command says that no such read replica follows the cluster, if that one has just restarted or changed its upstream. The leader now also looks in the store's list of read replicas, which has no test.
- The command fails if its only endpoint is the old voter, and that stays closed for 10 s. The cluster goes on, and the error now says so.
- Our client looks for replicas every two minutes. When three new machines replaced all its endpoints, which were then killed, within a minute, it found none. With heirs that ran before it started, its watch and lease went on. This is a known issue. Looking again after each change of connection would end it, but adds a call for each client to a failover, which was not measured.

## What held

On processes. The first four ran under the recorded load, with leases and watches.

- Five voters replaced in turn, a reboot of all ten with their first flags, and all five replaced back.
- 59 replacements, each with a kill, a reboot, a partition or a one-way cut of the old voter, the heir or another voter, or a kill of all, within 2.5 s of the command. One run of six broke the limit of 500 ms for a read, with 11 reads of up to 645 ms, on a machine whose load average was about 300 a few minutes before. No answer was wrong.
- A partition of five voters with a spare on each side, and an operator's orders on both.
- A leader that can only send, or only receive, beside a spare.
- An heir that had been paused behind a short log, with read replicas below it and below the old voter, a partial replica and an archive. Then a restore from the heir's backup, and another replacement. No restore from the archive was tried.
- An upgrade from 00fa7121: refused at each stage, and done after it.
- With mutual TLS, the certificates of an ordinary and an unknown user are refused, and root's works.
- Empty, huge and malformed names, a client URL, and a negative `--wait`.

In the simulator:

- An heir rolled back to when it was a read replica, as one of two with a write, with and without its counter. A voter that had got its place back, rolled back to either earlier role.
- One or two former voters of three rolled back to when they voted: with counters, without, and with memory.
- The only witness of a write returns after all its peers were replaced, and stops the store.
- A leader that is cut off with an uncommitted write returns after 300 changes of leader, with no false conflict.
- Three replaced voters of five return together, cut off from the rest, and give no stale answer.
- A voter that missed two replacements makes a majority with the heirs. The old voter is emptied midway, or has the highest priority.
- A switch of regions during a replacement, and there and back after one. A forced promotion was not tried.
- `accept` with updated settings, where only the heir has the last write.
- Seeds 7001 to 7060 of the three faults: 360 replacements.
