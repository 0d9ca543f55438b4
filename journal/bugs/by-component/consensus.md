# Bugs found by reading consensus, the store and the read replicas

**Status:** fixed.

A model that had not written this code read it against the source of raft 3.7.0 and etcd's client. Each finding below
has a test that failed before its fix, unless the table says otherwise. The reading found no way to lose an
acknowledged write, apply one twice or give a stale linearizable read. The worst bugs were at the edges: what an empty
disk is allowed to conclude, and what grows while a disk stands still.

## Fixed

| Bug | Fix | Test |
|---|---|---|
| **A replica that had lost its disk gave a full backup to anyone.** Its blank file has authentication off, and the credential was checked before the backup waited for the replica to catch up. The member list leaked the same way | Root's calls are refused on a blank file, and a backup is authorised again once it is pinned. The member list is authorised by the view that answers | `TestAReplicaThatLostItsDiskTellsNobodyWhatItFetches` |
| **`swapline accept` on disks that were all damaged founded an empty cluster,** which then deleted them as "caught up". One changed byte in a one-replica store was enough | No cluster is founded on nothing while a founder keeps a doubted disk | `TestAcceptingOnlyDamagedDisksFoundsNoEmptyCluster` |
| **A follower that was catching up over a slow link refused every read,** once read rounds had become polls. The leader's answer travels on the raft link, behind up to 8 MB of entries. With 40 MB to fetch at 10 MB/s, one client for 2.5 s on a busy machine: 9 of 9 reads refused in each of three runs | A follower whose log ends before a peer's applied index asks the leader by a call, as before. Then none of 354 to 369 reads was refused, and the worst took 40 ms | `TestAFollowerThatIsBeingFedLeavesItsPollToTheLeader` |
| A cut-off replica gave a backup of any age, with no sign of it | It refuses. A stopped replica's file can still be copied and restored | `TestAReplicaThatCannotProveItsStateGivesNoBackup` |
| With default flags and authentication on, any local user could read everything through the peer port, which nothing needed | A lone replica closes a port that was never named | `TestAuthenticationClosesAPeerPortThatNobodyAskedFor` (written with the fix) |
| A Range with a sort target and a limit but no order sorted only the first keys, as etcd does | [It sorts them all](../../decisions/api/matching-etcd.md) | `TestLongRanges` |
| A read replica never got an entry that took over 700 ms to arrive: the deadline covered a whole frame, and each new feed began with that frame. Raft's links counted only reports as life, and those queue behind entries | Any bytes count as life | `TestAReadReplicaOnASlowLinkTakesALargeEntry` (the feed only) |
| A follower with a full or stalled disk kept an acknowledgement for every empty append. The leader sends one for each answered heartbeat, so for each read round | One is kept for each kind, peer and term | `TestAStalledDiskHoldsFewMessages` |
| Appends piled up in the same way behind a swap | They are dropped, and the leader sends them again | `TestASwapIsAcknowledgedOnlyOnceItIsDurableAndPublished` |
| A node that had just found its disk in doubt could still vote while it wound down | Raft is not driven after the stop | `TestANodeInDoubtTakesNoFurtherPart` |
| A read replica set its file aside if any one address answered for another cluster while none of its own had a leader. The reverse too: one that was attached to a leftover voter of the old cluster never noticed the new one | Strangers must outnumber its own voters, and an attached replica looks as well | `TestOnlyMostVotersProveThatTheClusterWasFoundedAgain` (the first half) |
| A restored directory whose storage file was deleted before its first start would have founded a cluster on contents that it did not have | It is doubted | `TestADiskThatLacksAPartIsDoubted` |
| A deposed leader's writes past the new leader's log waited seven seconds for "unknown" on a quiet cluster | A committed entry of a later term refuses them for certain, so they are sent again | `TestADeposedLeadersWritesEndAsTheLogDecides` |
| After one missed wait, every round moved the index that had to be reached before waiting again. A replica that stayed one round behind forwarded every read | Only a wait that fails moves it | `TestOnlyAWaitThatFailedStopsTheWaiting`; the effect under load was not measured |
| The link to a member that came and went within one swap was redialled for ever | Any membership from after it joined closes it | `TestAFileOverrulesWhatWasKnownOfMembersBeforeIt` |
| A removal was vetted, and then proposed under a second hold of the lock, so the members could change in between | One hold | None: the gap is gone |
| A heartbeat interval over 3 s would have made every link look silent | At most 1 s is accepted | A case in the settings' test |

## Looked dangerous, and is not

- **Applying before the local sync.** After a crash the file can be ahead of the log, and hold entries that were
  committed in a term that this replica never synced. It may then tell a stale leader that it matches up to the file's
  index. That cannot complete a majority: the later leader's voters all synced their votes, this replica is not among
  them, and any majority includes one of them.
- **An acknowledgement for entries that were overwritten before they reached the disk.** The same sync holds the later
  term and its entries, so it is as if they had been saved and then overwritten.
- **A poll counts a majority of the leader's configuration, which may be out of date.** The first later leader has every
  committed entry, and raft has one change under way at a time, so its configuration differs by one voter at most and
  the two majorities meet. A vote is synced before it is given, so no restart takes a voter back to an earlier term. A
  transfer of leadership raises the term like any election. Answers carry the asker's run, so none outlives a restart.
- **The commit index is not synced by itself.** It is written in one batch with the entries that arrived with it, so no
  log has a second membership change without the commit of the first.
- **"Another term took this index" as a definite refusal.** It is only said of a committed index. An entry that was
  overwritten but might still win gets "unknown".
- **Vetting counts any peer's welcome, learners too.** It has to: every voter that a returning member remembers may
  have been replaced meanwhile.
- **Two foundings at once,** if the deciding founder is wiped between its decision and a peer's note of it. Each founder
  joins one, so only one can have a majority. The odd one out must be emptied.

## Left as it is

- **A read replica deletes its old file once it follows a cluster that was founded again,** even if that file was the
  last copy. It is no backup, and keeping it would double every read replica's disk for good.

**The leader could be the first donor after a partition.** `TestKubernetes` failed once: the file came from the leader
over a 1 MiB/s link, and the receiver refused reads, whose index must cross that same link. Its first choice was made
before the followers had reported, or from a list drawn up while it knew no leader. It now leaves the leader out, and
waits up to 300 ms for a follower. A leader that is the only donor, on so slow a link, can still cause such refusals.

The list was then filtered twice, since it went stale when the leader changed. It is now drawn up again at each change
(`TestAPeerIsNoHelperOnceItIsKnownToLead`, `TestAFetchWaitsForAFollowerToReport`).

## Found under load

| Bug | Fix | Test |
|---|---|---|
| Raft read old entries from disk while it held its lock, and the leader's reads waited up to 156 ms | [Refills](../../decisions/swap/catching-up-from-the-log.md) | `TestOldEntriesTravelApartAndWithinAWindow` |
| A flood of writes went into the log ahead of the appliers, so writes and keep-alives timed out | [A window](../../decisions/writes/write-window.md) | `TestAFullWindowHoldsBackOnlyOrdinaryWrites` |
| After a pause, a replica waited 50 ms before it dialled its broken links, and could send no poll meanwhile. Found by reading | The pause runs from the last dial | None |
| The end of an old link from the leader, noticed after its new link was up, made a follower forget the leader until the next heartbeat. Found by reading | Only the newest link's end counts | `TestOnlyTheEndOfItsNewestLinkSaysThatTheLeaderIsGone` |
| The first change to the log's memory sliced past its end after a reset, when the commit index is still the old one. It never reached main | The index is capped | `TestLogMatchesModel` found it |

## A full network

Unless a row says otherwise, these were found by [runs on a saturated network](../../decisions/failover/full-network.md).

| Bug | Fix | Test |
|---|---|---|
| Leases expired while heartbeats got through and renewals did not | The clock runs slow while voters report late renewals | `TestCloggedLinksEndNoLiveLease` |
| Clients' retries of refused reads kept the network full after the overload had ended | Refusals invite a retry only if most voters are well | `TestRefusalsInviteARetryOnlyIfAnotherReplicaWouldDoBetter` |
| Keep-alive streams ended on every replica at once, and their clients all connected again | They wait while renewals are as slow elsewhere | `TestClientsAreNotSentAwayWhileRenewalsAreAsSlowElsewhere` |
| The slower the network, the more rounds and repeated questions a replica sent | Spacings widen, and polls share their repeats | `TestBatchesLeaveLessOftenAsTheirTripsLengthen` |
| A follower on a slow link stayed 4 MB behind for ever. When raft took over from a refill, one of its appends began below the follower's commit index. Raft drops such an append whole, so the next ones were rejected and the window was sent again | The follower skips the part that it has committed | `TestAnAppendThatStraddlesTheCommitIndexIsTaken` |
| After a leader's power cut on separate machines, the election took 2.1 s and two terms. The voters saw it go up to 88 ms apart, which is more than their stagger, so the vote probably split. Nobody hurried once the term had moved | A candidate that is refused a vote stands again in turn, for up to three terms | `TestASplitVoteIsTriedAgainWithoutWaitingForTheTimeout`; not run again on those machines |
| The first version of the reports took a distant new leader for congestion, and recoded the refusals of serializable reads. Found by reading | The quickest round is forgotten with its leader, and only linearizable reads are recoded | `TestRoundsAreLateOnlyBesideTheQuickest`, for the first |
