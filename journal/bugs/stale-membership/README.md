# Stale membership

**What these bugs share.** Replicas learn of a change of members or addresses at different times. A replica acted on its own list, or reported a change, before the others would agree with it.

**What answers them today.** A change of voters has [an empty entry before and after it](../../decisions/membership/changing-voters.md). One dial [tries every way to a member](../../decisions/membership/finding-members.md), and a replica [takes a newer membership](absent-undialled-voter.md) from its peers.

| Entry | About | Status |
|---|---|---|
| [absent-undialled-voter](absent-undialled-voter.md) | A voter that missed healings, and cannot be dialled, does not link to the new disks | fixed |
| [absent-voter-ignores-new-voters](absent-voter-ignores-new-voters.md) | A voter that missed changes of members could not use the new voters | fixed |
| [drains-at-once-take-the-majority](drains-at-once-take-the-majority.md) | Drains that started together took the majority | fixed |
| [lagging-replica-lists-a-voter-too-soon](lagging-replica-lists-a-voter-too-soon.md) | A lagging replica listed a voter before a restarted majority would count it | fixed |
| [leader-removes-itself-in-a-network-blip](leader-removes-itself-in-a-network-blip.md) | Removing the leader of two during a short cut stopped the store for good | fixed |
| [leader-removes-itself-then-crash](leader-removes-itself-then-crash.md) | A leader's own removal was reported before the others would count it | fixed |
| [marker-lost-in-failed-hand-over](marker-lost-in-failed-hand-over.md) | A voter that was promoted during a failed hand-over stayed unhealthy | fixed |
| [missed-removal-beside-the-first-release](missed-removal-beside-the-first-release.md) | A voter that missed a removal did not resume beside the first release | replaced |
| [no-healing-after-an-exchange-of-volumes](no-healing-after-an-exchange-of-volumes.md) | A machine does not heal after an exchange of volumes | open |
| [read-replica-loses-its-way-after-moves](read-replica-loses-its-way-after-moves.md) | A read replica lost its way after the voters had moved | fixed |
| [read-replica-misses-registration-and-promotion](read-replica-misses-registration-and-promotion.md) | A read replica that missed both the registration and a forced promotion never served again | fixed |
| [reverted-sole-voter-misses-a-switch](reverted-sole-voter-misses-a-switch.md) | A sole voter that was reverted to before its standby was registered served alone | fixed |
| [shrink-to-one-voter-stuck-for-good](shrink-to-one-voter-stuck-for-good.md) | A crash while two voters became one stopped the store for good | fixed |
| [swapped-file-lists-a-change-too-soon](swapped-file-lists-a-change-too-soon.md) | A replica that swapped in a file listed a change of voters too soon | fixed |
| [turning-back-doubts-an-absent-voter](turning-back-doubts-an-absent-voter.md) | A voter that was down while a switch was turned back gave up its disk | fixed |
| [voters-on-rotated-volumes-stay-down](voters-on-rotated-volumes-stay-down.md) | Voters on rotated volumes stayed down | fixed |
| [waiting-voter-is-shown-as-a-learner](waiting-voter-is-shown-as-a-learner.md) | A voter that waited for a majority was shown as a learner | fixed |
| [reverted-voters-forget-their-standby](reverted-voters-forget-their-standby.md) | Reverted voters of an old primary served beside the new one | fixed |
| [replaced-voter-leaves-before-a-majority-knows](replaced-voter-leaves-before-a-majority-knows.md) | A replaced voter left before a majority had saved its removal | fixed |
| [power-cut-in-a-replacement-waits-for-a-running-heir](power-cut-in-a-replacement-waits-for-a-running-heir.md) | After a power cut in a replacement, the voters waited for an heir that was running | fixed |
| [emptied-standby-finds-only-replaced-voters](emptied-standby-finds-only-replaced-voters.md) | A standby's replica stayed out on an empty disk once the voters had been replaced | fixed |
| [reader-misses-a-restore-once-spares-have-voted](reader-misses-a-restore-once-spares-have-voted.md) | Read replicas missed a restore once spares had become most of the voters | fixed |
| [forced-promotion-in-a-replacement-leaves-four-voters](forced-promotion-in-a-replacement-leaves-four-voters.md) | A forced promotion during a replacement left the region with four voters | fixed |
| [emptied-heir-is-ready-without-its-vote](emptied-heir-is-ready-without-its-vote.md) | A voter that came by a replacement was ready on an empty disk, with no vote | fixed |
| [removal-strands-two-drains](removal-strands-two-drains.md) | A removal took away the majority that two drains had counted on | fixed |
