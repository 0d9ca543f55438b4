# The cases that earlier reviews wrote, the upgrade, and five releases' data

**Status:** current. A model ran this review on real processes, on ten cores of a shared machine. Apart from the one fix, it wrote none of the code.

Earlier reviews left 183 cases. Each is a script that tries one bug on real processes, in namespaces of its own, and judges what clients see. They are not part of the project.
All ran on 3e941192, about eight at a time. **They found one fault, of memory, and no lost write or wrong answer.**

**On the final build, 970633f8, 182 pass:** 172 as written and 10 adapted. The other is a known issue. The upgrade and the releases' data passed again there.

## The fault

`lease-lists-escape-the-budget` failed in both of its runs, and so did its control. A flood of lists took a replica to 2.7 GB, where release 5 took 548 MB. The collector's pacer [took the replies for a fleet's heap](../decisions/load/dear-heaps.md#replies-earn-no-room), and gave them 2 GiB of room.
That is fixed, and `TestRepliesThatFillTheBudgetEarnAHeapNoRoom` fails without the fix. The case now takes 647 MB. With the fix, a replica of the direct fleet peaked at 3.0 GB in one run through a dark zone, and at 2.9 without, so it keeps its room.

## A known issue

`dark-endpoint-costs-default-clients-their-leases` fails, as its author says that it must: Go's client with no pings never leaves a silent endpoint. etcd loses the same leases. It is the first of [the faults of clients](../../docs/known-issues.md#faults-of-clients-and-proxies).

## Cases that had to be adapted

Each adapted copy passes.

| Case | Why it could not run as it was | The copy |
|---|---|---|
| `reverted-voter-beside-an-unmounted-volume`, `two-reverted-voters-of-five-outvote-a-write` | **They passed, but proved too little.** Their reboot emptied only `--counter-dir`. The runtime counter is now kept apart from that, so it survived and exposed the rollback | A reboot takes both counters. Both copies fail on release 5 |
| `read-replica-misses-events-after-a-neighbours-file` | The same counter exposed the rollback, so the voter refused to start | The same reboot |
| `undone-revert-stops-the-sound-majority` | Likewise. And the fork then waits for an operator | The same reboot, and `swapline resume` on the sound side. Until then, no replica may answer from the other history |
| `revert-after-a-run-on-the-old-release-loses-a-write` | It runs beside release 3 | Runs beside release 5. That writes a counter, which release 3 did not, so the first cause cannot arise |
| `old-primary-yields-to-a-cluster-without-data` | It waits for `founding a cluster` in a log | Waits for `bootstrapping a cluster` |
| `wait-outlasts-the-absent-standby-replica` | It expects a wait for a voter that a forced promotion went without. That voter has never had a disk in the cluster, so nobody waits for it now | The others must either say that they wait, or serve the last write. The absent voter must then join, which the case did not ask |
| `space-alarm-lifts-the-fence-of-etcd-35` | The cut is now refused so near etcd's quota, as the case's author proposed | The refusal must leave one store. The copy then raises the quota as told, cuts, and tries the fence as before |
| `marker-lost-in-failed-hand-over` | It starts a hand-over 0.65 s into a promotion, with syncs of 400 ms. A follower now syncs twice, so the hand-over came before the change, which was refused with no effect | Starts it at 1.05 s. Five other times from 0.85 to 2.1 s pass too. The copy fails on a build with the old bug put back |
| `rollout-takes-a-second-voter-down` | The chart has replaced the manifest | Uses `helm upgrade` and `chart/roll`, with the real disruption controller. **It drops the check of 6 s between pods,** since a replica now waits that long itself. It adds that no pod goes while the last is unready, and that the roll ends |

## Cases that a starved machine failed

A full-size benchmark took all cores for 200 s during the first pass. These cases failed then, and passed when run once more, unchanged:

- `many-leases-on-one-stream-lost-in-long-write` lost all 40,000 leases of 3 s, in a deletion that took 84 s. It took 13 s in the second run. That is the known issue of [a starved leader](../../docs/known-issues.md#a-starved-leader-costs-short-leases).
- `reads-stop-on-member-change-in-long-write`, `reads-stop-behind-queued-long-writes`, `refused-auth-call-loses-all-leases`, `renewed-lease-lost-in-long-write` and `request-waits-for-another-client` ran out of time before a verdict.

A second pass, on 7b9e254f, met another such benchmark. In `leases-lost-on-handover-with-backlog` the client gave up its five leases, which the store kept. `full-disk-read-replica-memory` ran out of time. Both passed when run once more.

`polling-time-to-live-overwhelms-the-leader` needs five cores to itself. On the final build it had them, and passed twice, with a slowest read of 189 and 153 ms.
It had them in none of ten earlier runs. It passed once, with a slowest read of 0.7 s against a limit of 1 s. In five runs beside other work that read took 1.2 to 2.5 s, and in four its own driver was starved. Its control failed once and passed once.
In the six runs with a verdict, no lease expired, no call failed, and no replica took over 191 MiB. On release 5, up to 144 of 200 leases had expired.

`new-read-replica-goes-round-etcd` passes with no answer to judge, since the replica refuses every call. It does so on release 5 too.

## The upgrade

Five voters and a read replica with an archive ran release 5, with mutual TLS and users. Sixteen writers made roughly 1,000 calls a second through etcd's Go client, half with a certificate and half with a password. Values had 16 B to 200 KB, and most rewrites changed 12 bytes.
Each read was checked against the writes acknowledged before it. Four watchers had to hear the same events, and 40 leases of 5 s had to last.

Each run followed [the manual](../../docs/operate/upgrade.md): upgrade, go back to release 5, upgrade again, and let the version rise. It then started one voter on release 5, which was refused, and another on an empty disk.

| Run, on 3e941192; on 970633f8 | Calls | Failed | The slowest read and write together, ms |
|---|---|---|---|
| With a hold, and all six going back | 57,492; 84,822 | 0; 0 | 220; 106 |
| With no hold, going back before the last voter | 44,828; 77,066 | 0; 0 | 341; 78 |
| With a hold, and each replica killed instead of stopped | 45,158; 77,898 | 64; 79 | 492; 129 |

No answer was wrong, and no lease was lost. Afterwards every revision was compared with the clients' record, at all six replicas and in five restores: backups from before, during and after, and the archive at its end and at a point before the rise.
The comparison covers each event with its previous value, a read of each key at each revision that changed it, whole lists at eleven revisions, each long lease's TTL and keys, and the users, passwords and rights.

## The data of five releases

Each of 16c61bb, 1a11b0e, 9055fe2, f7ed10af and 00fa7121 took the same load, in four ways: three voters that were stopped; three that were killed under load; the same after a compaction; and one voter that was killed. Each had a read replica.

This build then opened every replica's directory, rewrote the old keys, was killed, and opened them again. It restored the release's backup, and a voter's directory after `swapline accept`. For releases 4 and 5 it restored the archive too, both as it was left and after this build had continued it.
**All 20 runs passed the same comparison at each step, on both builds.** The stores were small, at about 15,000 revisions, and a kill leaves the page cache whole. So this says nothing of a power cut.

On d3295158, a voter of each of releases 1 to 4 was also upgraded too early, under load. It logged why it could not run, refused about 300 calls with `Unavailable`, and went back as the manual says. Nothing was lost.
