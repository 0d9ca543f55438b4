# One judge of who is fit

**Status:** replaced in part by [one verdict](one-route-one-verdict.md).

## The problem

Four rules each decided part of whether a replica was well, and none looked at time.

| Rule | What it did to a disk that hung |
|---|---|
| A member was current until it was 5,000 entries behind | With one of three voters away, nothing commits, so the hung one never fell behind. It was the donor, and no write was saved for 121 s |
| The same number for a read replica | It stayed under a hung upstream, and others moved to a leader that had just resigned for its disk |
| A leader handed over if its sync took two election timeouts | A hung flusher did not count until the overlay was full |
| Or if its applier stood while a follower had applied all that was committed | Under load no report is that fresh, so the hand-over came when it happened to |

An inner read replica had one more hole. Its feed blocks when its applier stops, and it only judged itself on reading a beat, so it went on saying "current".

## Options

These were weighed by argument, and only the last was built.

| Option | Why not |
|---|---|
| A fixed limit on a sync | Disks that are all slow pass the lead in circles, and leave no donor |
| The leader judges everyone by raft's progress | It sees neither flushers nor read replicas, nor itself |
| Probing the disk with writes of our own | It wakes an idle replica, and a probe can pass while the flusher's commit hangs |
| Comparing with the median voter | If most flushers hang, the leader is "normal", and stays although a sound voter could lead |
| Each replica times its own parts against the quickest voter, and reports the verdict | Chosen |

With the quickest as the measure, at least one voter is always fit, and the tree of read replicas can grow under any one. So an unfit replica can
refuse outright, and needs no second grade of "only if desperate". Only voters that have caught up set the pace: one that is fetching a file is quick for lack of work.

- **The limit is 2 s and four times that pace.** Replicas flush up to 1.25 s apart, so on a disk that they share, a stall of 2 s shows as 0.75 s on a peer. The factor was not tuned by measurement.
- **Steps are sampled at each heartbeat, not timed.** A worker pays two atomic additions. A healthy replica's figures are zero, so its report does not change and is not sent again. A gap
  between samples counts for three heartbeats at most, so a paused process does not blame its disk.
- **Lag is a time:** a replica must have applied what the cluster had 800 ms ago, which is what 5,000 entries were at 6,000 writes a second. A distant peer gets its round trip on top.
  My first version forgot that, and would never have promoted a learner over 600 ms away.
- **A read replica also compares with its own past.** Against the voters alone, a fleet of small machines with slow disks would all be unfit, and take in nobody.
- **A member of the first release reports no pace.** Taking it for quick would hand it the lead whenever all are slow. The gaps between its applied indexes stand in, which errs
  on the slow side: in a mixed cluster that commits nothing, a hung donor is still not noticed.
- **A leader stays if no majority could sync a vote.** With its log hung and another voter down, handing over would stop the reads as well.
- **A fetch is given up only if nothing has come for 2 s and the donor is unfit.** Unfitness alone would throw away most of a large file for one slow flush.

The verdict travels in the old report's "current" flag, so older members avoid an unfit one too. The new fields follow the old, where they are ignored.

## Measured

Three voters on one busy machine, with disk steps stalled by the crashpoints build. The applier was hung by a patch. "Before" is the code just ahead of `80b408d`.

| From the hang until | Before | After |
|---|---|---|
| A new leader, with the log hung | 2.0-2.1 s, 4 runs | 2.1-2.2 s, 12 runs |
| With the applier hung | 2.7-3.3 s, 4 runs; up to 12 s in an earlier trial | 2.1 s, 12 runs |
| With the flusher hung | 25 s in three runs, and not within 30 s in one | 2.1-2.2 s, 12 runs |
| A write, from the start of the voter that needs a file | Not within the test's 45 s | 0.4-0.5 s if the other follower had hung 3 s earlier, and 2.2-2.4 s if just then; 6 runs each |
| A read replica leaves a voter with a hung flusher | Not within 45 s, at ten writes a second | 2.4-2.5 s, 6 runs |
| One with a hung applier | Not run | 3.0-3.2 s, 6 runs, with a log of 40 entries |

One benchmark run, at 0.3 of the rates and 300 MB, had no election and passed every gate. The full load was not run, so needless hand-overs there are not ruled out.

## A read replica that reaches no voter

A search began at the seeds and the voters, so a replica behind a firewall was lost with its seed. Remembering whom its own searches had met would go stale, since a
settled replica does not search. So a beat names the read replicas that the sender and its ancestors feed, as soon as that list grows. My first version waited for the next
beat, and its test failed when the seed died within those 200 ms. A search that has reached no voter
asks three of them. Asking all would crowd the top of the tree just when the voters are down. The list is not kept across a restart.
