# Slow or silent peers

**What these bugs share.** A fixed time limit cannot tell a slow peer from a silent one. Forwarded reads waited too long for a dead peer, or gave up a live one that held their only pinned state. One entry is about a slow peer in an election.

**What answers them today.** A forwarded list is [limited by the peer's silence](silent-peer-delays-a-list.md), and [a second peer is asked](../../decisions/reads/small-lists.md#halting-peers) beside a halting one. [Failover](../../decisions/failover/failover.md) covers elections.

| Entry | About | Status |
|---|---|---|
| [cancelled-piece-loses-a-second-release-pin](cancelled-piece-loses-a-second-release-pin.md) | A scan lost its pin when a peer of the second release halted | replaced |
| [distant-peer-taken-for-silent](distant-peer-taken-for-silent.md) | A distant peer that was slow to list was taken for silent | fixed |
| [finished-scan-keeps-its-pin](finished-scan-keeps-its-pin.md) | A finished scan of the second release kept its pin at a newer peer | fixed |
| [forwarded-scan-ignores-own-file](forwarded-scan-ignores-own-file.md) | A scan that began at a peer ignored its replica's own file | fixed |
| [forwarded-scan-lost-in-a-short-cut](forwarded-scan-lost-in-a-short-cut.md) | A short cut ended forwarded scans as compacted | fixed |
| [halting-followers-refuse-every-sorted-list](halting-followers-refuse-every-sorted-list.md) | Followers that kept halting had every sorted list refused | fixed |
| [hung-disk-hides-the-wait-after-a-reboot](hung-disk-hides-the-wait-after-a-reboot.md) | A hung disk hid the wait after a reboot | fixed |
| [large-transaction-taken-for-small](large-transaction-taken-for-small.md) | A large transaction of single keys is forwarded as a small read | fixed |
| [relayed-scan-ends-when-a-peer-halts](relayed-scan-ends-when-a-peer-halts.md) | A relayed scan ended when a peer halted | fixed |
| [silent-peer-delays-a-list](silent-peer-delays-a-list.md) | A silent peer delayed a forwarded list | open in part |
| [slow-candidate-holds-up-the-election](slow-candidate-holds-up-the-election.md) | A candidate with a slow disk held up the election | fixed |
| [silence-made-a-gap](silence-made-a-gap.md) | An archive took silence for trimmed logs | fixed |
| [archive-never-asked-the-leader](archive-never-asked-the-leader.md) | An archive never asked the leader for missed entries | fixed |
| [leader-that-hears-nobody](leader-that-hears-nobody.md) | A leader that heard nobody cost short leases | fixed |
| [leader-that-gets-no-large-packets](leader-that-gets-no-large-packets.md) | A leader that got no large packets kept the lead | fixed |
| [dial-outlasts-a-black-hole](dial-outlasts-a-black-hole.md) | Writes waited behind a dial that began in a black hole | fixed |
| [fetch-waits-for-a-hung-leader](fetch-waits-for-a-hung-leader.md) | A follower waited 2 s for a file from a leader that was known to hang | fixed |
| [progress-never-comes-at-a-distant-partial-replica](progress-never-comes-at-a-distant-partial-replica.md) | A distant partial replica answered no request for progress | fixed |
| [write-gives-up-beside-a-new-leader](write-gives-up-beside-a-new-leader.md) | A write was refused a second after a new leader had appeared | fixed |
| [priority-returns-the-lead-to-a-blocked-voter](priority-returns-the-lead-to-a-blocked-voter.md) | A priority returned the lead to a voter that got no large packets | fixed |
| [drain-is-safe-though-the-others-cannot-talk](drain-is-safe-though-the-others-cannot-talk.md) | `drain` called a stop safe though the other voters could not reach each other | fixed |
| [slow-handshakes-never-end](slow-handshakes-never-end.md) | Peers on a starved machine dialled for ever | fixed |
| [writes-return-late-after-two-faults](writes-return-late-after-two-faults.md) | Writes return late after two faults at once | open in part |
| [blocked-voter-hides-the-next-priority](blocked-voter-hides-the-next-priority.md) | A blocked voter kept the lead from the next priority too | fixed |
| [blocked-zone-keeps-the-lead](blocked-zone-keeps-the-lead.md) | Two blocked voters of the preferred zone passed the lead back and forth | fixed |
| [read-replica-keeps-a-blocked-upstream](read-replica-keeps-a-blocked-upstream.md) | A read replica kept an upstream that its larger writes could not reach | fixed |
| [partial-replica-keeps-a-blocked-upstream](partial-replica-keeps-a-blocked-upstream.md) | A partial replica kept an upstream whose larger replies never arrived | fixed |
| [drain-beside-an-idle-hung-disk](drain-beside-an-idle-hung-disk.md) | `drain` called a stop safe beside a disk that had hung while idle | fixed |
| [command-repeats-an-order-in-doubt](command-repeats-an-order-in-doubt.md) | `leases`, `quota` and `rate` sent an order again whose outcome was unknown | fixed |
| [region-repeats-an-order-in-doubt](region-repeats-an-order-in-doubt.md) | `region` sent an order again whose outcome was unknown | fixed |
| [stopping-a-leader-on-slow-disks](stopping-a-leader-on-slow-disks.md) | Stopping a leader on slow disks costs leases | fixed |
| [slow-sync-while-a-member-is-down](slow-sync-while-a-member-is-down.md) | A slow sync cost leases while a member was down | open in part |
| [fetch-waits-for-a-dead-leader](fetch-waits-for-a-dead-leader.md) | A voter waited 2 s for a file from a leader that had died | fixed |
| [lagging-voter-wins-the-lead](lagging-voter-wins-the-lead.md) | A voter with a long backlog won the lead | fixed |
| [hand-over-fails-on-slightly-slow-disks](hand-over-fails-on-slightly-slow-disks.md) | A hand-over failed on slightly slow disks | fixed |
| [slow-preferred-voter-deposes-leaders](slow-preferred-voter-deposes-leaders.md) | A preferred voter's slow disk kept deposing leaders | fixed |
| [hung-voter-passes-readyz](hung-voter-passes-readyz.md) | A voter with a hung disk passed `/readyz` | fixed |
| [hand-over-while-most-disks-hang](hand-over-while-most-disks-hang.md) | A leader handed over while no vote could be synced | fixed |
| [stopping-leader-is-elected-again](stopping-leader-is-elected-again.md) | A leader that was stopping was elected again | fixed |
| [failing-spare-is-chosen-for-ever](failing-spare-is-chosen-for-ever.md) | A spare that could not take a place was chosen again and again | fixed |
| [spare-with-a-hung-disk-blocks-the-other-spares](spare-with-a-hung-disk-blocks-the-other-spares.md) | A spare whose disk hung as a learner blocked every other spare | fixed |
| [deposed-leader-that-swaps](deposed-leader-that-swaps.md) | A deposed leader that swaps leaves its own write unknown | open |
| [degraded-voter-slows-writers-again-and-again](degraded-voter-slows-writers-again-and-again.md) | A voter on a degraded link had writers slowed again and again | fixed |
