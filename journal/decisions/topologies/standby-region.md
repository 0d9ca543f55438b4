# A standby region

**Status:** current.

## The problem

An operator who lost the voters' region could restore a read replica's disk elsewhere. Tried that way, both regions took writes once the first came back: nothing told it of the second.
There was no planned move either, short of wiping each read replica and adding it as a member by hand.

## A planned switch

| Option | Verdict |
|---|---|
| Fence the old cluster with an entry, and found a new one from the standby's files | Lost. It is a commit across two clusters: a crash between the fence and the founding leaves nobody writing, and lifting the fence safely needs the standby's word. A founding also reads the whole file, which is no pause of 2 s |
| Keep the standby as learners | Lost. The leader would send the log across once for each, on the main path |
| One joint change of voters | Lost. Markers, proofs of disks and `learnCommit` are all argued for single changes |
| Ordinary changes of members, driven by the command | Lost. A killed command leaves voters in both regions, and two commands fight |
| **Ordinary changes of members, derived by the leader from one record** | Chosen |

There is one raft group throughout, so two regions cannot take writes. The command only commits the record, as a compare-and-swap on its serial number.

| Fault | Outcome |
|---|---|
| The command dies | Nothing has happened, or the switch goes on |
| It runs twice, or at both ends | The second finds that region the primary already |
| The leader dies | The next reads the same record and membership |
| A read replica dies after its admission, before its identity is saved | Its next run has a new ID, and replaces the learner. A reverted or copied disk does the same |
| A member dies after draining, before its removal | It returns as a voter |
| A member is down for the whole switch | No member that it knows is left to tell it. It learns from a registered replica's card |
| A member has uncommitted entries when it is removed | They are dropped as it first opens as a read replica, whose log must be all committed |
| The way back, at any step | The same record, exchanged again |

The price is that for some seconds neither region has a majority alone. So either may be forced during a switch.

A replica changes its role by stopping and opening again in the same process. Swapping the source of entries under a running replica would spare its clients a move, but a dozen parts are wired by role. Replicas take turns instead, as in a rolling restart.
The disk, and not the settings, says which role it has: nobody edits six files in a disaster.

## A forced promotion

It is `accept`, run by each replica on itself, so the choice of the best disk and the raised revision are the existing ones. What had to be added:

- **Two orders with different founders.** With five replicas, {a, b, c} and then {c, d, e} could each get two of their three. So absent replicas count as voters of the new cluster, and a disk joins only one.
- **A crash while accepting.** `accept` first disowns the disk, which a restart would set aside. The pledge stays in the identity until the seed is whole.
- **Rights with no leader.** A login goes through the log. The call carries the password, which is checked against the replica's own file. A blank file would let anybody in, so it refuses.
- **Both regions forced in a switch.** The later order stands. "The one that has a leader stands" lost: two elections at one moment would make both yield. Since then [an operator chooses](../../bugs/forked-history/clock-chooses-between-forced-regions.md).

## Yielding

| Option | Verdict |
|---|---|
| The primary stops whenever it cannot reach the standby | Lost. It closes the window, but losing the standby would then stop the store |
| Each commit waits for the standby | Lost: 80 ms on every write |
| The new cluster tells the old one to stop | Lost. A voter that starts would serve until it was told, and the check of the sender is needed anyway |
| **Each voter asks the replicas that its log has registered, before raft starts and four times a second** | Chosen |

So a primary that is cut off goes on, and the manual says so. Only a third site could prevent that.

## Figures

Three voters and three read replicas on one shared machine, 80 ms apart, with TLS and users.

| Measure | Runs |
|---|---|
| A planned switch | 13.5 and 13.8 s |
| The longest gap between one client's writes in it | 0.98 and 0.81 s. No write failed |
| The same two, with 300 MB and 1,500 writes of 3 KiB a second, one run | 12.9 s and 0.91 s |
| A forced promotion of a small store, one replica absent | 4.3 and 4.7 s, to the command's end |
| From the link's return until all old voters had yielded | 0.29 and 0.61 s |
| An idle voter's CPU, on loopback without TLS, one run | 0.9% of a core before the registration, and 1.3% after |

No request passes through any of this. A replica with no region reads one key a second.

Fifty seeds of the simulator passed, with about 250 planned switches and 100 forced ones. Without the check before raft starts, three seeds of three fail: an old voter answers without the new region's write.

## Not done

- A forced promotion verifies and hashes each file with the ports closed, so it takes as long as `accept`. It was not timed on a large file.
- A founder that is a few entries behind takes a whole file. The standby's replicas could level their logs first.
- Untested: the recoveries from a forced promotion that end in `accept` or in a restore of a standby's disk.

[A review](../../reviews/review-of-the-standby-region.md) followed. It also explains a failure of `TestForcedPromotionSaysWhatIsLostAndTheOldRegionYields` on two cores.
