# The promise check of cluster version 4

**Status:** current.

This is a model-made check, by a model that wrote none of the code. It compared today's promises with earlier ones, and held recorded traffic to them under faults.
It found no loss and no wrong answer. All runs were on one machine.

## The promises

The list is [Guarantees](../../docs/guarantees.md). The brief's promises are write-1, read-1, read-2, read-6 and swap-1 to swap-3.
The page was compared row by row with its text at 9055fe2, and at 16c090a9, just before the manual was rewritten. The README and the main reference and operating pages were read beside a list of what 1a11b0e promised.

The rewrite dropped nothing. Three things had gone before it, and are back:

| What had changed | Evidence that the old text holds |
|---|---|
| lease-5 covered only a TTL of 3 s | With a TTL of 2 s and the first endpoint cut off, this build kept 128 leases of 128, and 9055fe2 kept 127. The project's tests use only 3 s |
| That a reverted first voter gives way to its old peers, and never to members that it removed, was not stated | Its tests were still there, and pass. It is now fork-7 |
| A deletion was said to take 15 s for each million keys, and no longer a few seconds | With a core for each of three voters, timed alternately: 2.3, 2.8 and 2.1 s, against 1.6, 2.6 and 1.6 s on 9055fe2 |

The checker first believed the 15 s, and added a warning to the changelog. It took that out after measuring.

These remain narrower than at 9055fe2, each by a recorded decision:

| Promise | What is narrower | Why |
|---|---|---|
| write-4, disk-17, member-5 | After a reboot, a bare majority waits | [A reverted volume would lose writes](../decisions/membership/proving-a-disk.md) |
| disk-5 | A faulty disk's loss of its last 250 ms counts as a revert | [One sync a batch](../decisions/storage/one-sync.md) |
| watch-1 | A fragment has the header of the whole response | [etcd's Go client would otherwise repeat events](../bugs/stream-positions/fragment-header-runs-ahead.md) |
| join-5 | An address that was saved before version 3 is not covered | [The old rule let an emptied voter answer](test-changes-version-4.md). It is a known issue |
| size-4, access-12, lease-13 | During an upgrade, a huge write is refused, a login can wait for one, and a huge lease does not expire | [The same entry](test-changes-version-4.md). The last two are known issues |

## What was run

The **probe** is a client and checker that shares no code with the project, and is not kept in it. It uses etcd's Go client and plain HTTP against five voters, a whole read replica and a partial one.
Each replica has an ext4 loop device. A power cut shuts that file system down with no flush, and a revert puts back an old image. Both take the counter too.
Replicas are also killed, paused, cut off and wiped, and all voters are killed or lose power together. Up to half of the faults are timed to meet a deletion or revocation of up to 12,800 keys.

The probe replays what the watches heard, and holds every reply to that history and to real time. That covers write-1, write-2, write-4, read-1 to read-4, read-10, read-11, watch-1, watch-2, lease-1, lease-2, lease-13, lock-1, and the atomicity in size-4.
It does not judge the 500 ms limit, which torture does. After each run it spoils its record in five ways, and must find each.

Two of each four runs have TLS and users. Two start on 9055fe2 and follow the changelog's upgrade steps under load: one with faults between the steps, and one that holds the version, goes all the way back, and upgrades again.

| Part, with fresh seeds | Commit | Size | Result |
|---|---|---|---|
| Torture, 8 runs: 5 with torn power cuts, 2 with TLS and users, 3 with partial replicas | 9195b45f | 218,648 reads, 59,531 writes, 156 swaps | Clean |
| The same | 71bbba5e | 252,129 reads, 107,576 writes, 189 swaps | Clean |
| The probe, 4 runs | 9195b45f | 111,465 answers, 37 faults, 71 swaps | Clean |
| The same | 71bbba5e | 199,742 answers, 42 faults, 78 swaps | Clean |
| `torture record` beside the Kubernetes fleet of 250,000 machines, through a swap | 14366a2f | 14.3 million answers, and 19,780 recorded | None wrong, but **not held**: read p99 82 ms, write p99 557 ms. Other tests were running, and the host kept a processor waiting |
| The same | 71bbba5e | 11.3 million answers, and 14,216 recorded | None wrong, and held: read p99 10 ms, write p99 22 ms |
| The simulator | 9195b45f | 200 seeds, from 28331272 | Clean |
| The fuzzers added since 9055fe2 | 9195b45f | 11, for 15 s each | Clean |
| The cases that reproduce earlier bugs | 9195b45f | 82 | All pass, three with a changed set-up |
| A release archive, and a clone from a file URL | 14366a2f | The demo from each; `init` and the sample settings as another user | Pass |

Earlier rounds of torture and the probe, and 100 more seeds, were clean too.

Two of the changed cases revert a sole voter, whose counter now stops it, so their revert takes the counter too. The third reads a read replica's list of voters from `swapline status`, since `MemberList` there now names read replicas.
No assertion changed. [An earlier review](review-of-changed-tests.md) needed the same changes.

In a first pass, on 16 cores with a load average of 100 to 250, three large cases could not finish their set-up or load. Each passed twice later.
The case that times one user's flood passed in three runs of five. It failed in that first pass, and once on quiet cores beside a shared disk, where the median put took 75 ms and reads were not slowed. The disk is the likely cause, but that was not shown.

## Again, after the last fix

The last change to the server is 3acf9093. These runs have it, and fresh seeds.

| Part | Size | Result |
|---|---|---|
| Torture, 8 runs | 233,397 reads, 72,990 writes, 147 swaps | Clean |
| The probe, 4 runs | 127,225 answers, 38 faults, 76 swaps | Clean |
| The simulator; the fuzzers; the cases | 200 seeds; 11; 82 | Clean |
| `torture record` beside the Kubernetes fleet | 62,500 machines, on 16 cores | None wrong, and held |
| Beside the proxied fleet | 250,000 | None wrong, and held |
| Beside the direct fleet | 250,000 | None wrong, but **not held**: read p99 was 59 ms before the swap and 147 ms after. The host kept 1.5 processors waiting, and no read took over 327 ms |

## Not covered

Separate machines, a real reboot, systemd, the arm64 build and the container image were not run.
The standby region, the move from etcd and the archive rest on the project's own tests.
