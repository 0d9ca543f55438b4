# A restarted voter proves its disk

**Status:** current, but for the quorum and the seal. Those have been replaced by [prove, or wait for everyone](prove-or-wait-for-everyone.md) and [two counters](two-counters.md).

## The problem

One reverted volume lost an acknowledged write although all five voters came back, in 10 runs of 10. With two voters down, three saved a write
and were killed. One of the three went back to a picture, inodes and all, and made a majority with the two that were behind.
Peers hear a log's counter only once a heartbeat, so the two that held the write had no evidence against it.

[An earlier entry](../../bugs/forked-history/reverted-volume-forgets-writes.md) said that only an outside counter or a wait for every voter could help. That was wrong: any four of five
voters include two of any three, and one of those remembers.

## What was built

A counter off the volume proves a disk or exposes it. Without one, a voter is unproven until it has caught up, and a set of voters that needs
it must share two with every majority. `internal/cluster/proof/rule.go` has the argument.

The first idea, one more pre-vote after a start, saved the write in 10 runs of 10, but is not enough. A hand-over has no pre-vote, and a grant must speak for its own disk.
Writing the argument down found four more holes. A small model of raft confirms each. It tries every order of steps, with one write, one revert and one or two candidacies:

| Left out | Voters | How it fails | States until found |
|---|---|---|---|
| The election rule | 3 | The story above | 2,656 |
| Confirming the leader | 3 | The leader pauses. The others elect and write. One is reverted, and follows the old leader, which finds nothing missing | 1,798 |
| Refusing a repeated vote | 3 | A leader is reverted to before its candidacy. Raft's voters grant it the same term again, and it writes other entries under the same numbers | 12,596 |
| Catching up to the leader's last entry, not its commit index | 5 | The leader commits later, on an acknowledgement from before the revert | Over a million |
| Checking that an earlier vote still stands | 5 | A voter votes, is reverted, and confirms the old leader through a voter that the request has yet to reach. Both leaders then have a majority | Over a million |

With the whole rule, none of five voters' 1,982,411 states loses a write. Unlimited candidacies in one term ran out of 10 GB. The ordinary test is narrower still; `-deep` has all of those states.
The model has no changes of voters. A test over all sets shows that across one, an even number of voters needs one more. That cannot be had from two, so such a candidate
instead needs every member's word that no change has committed.

## Shorter waits that were rejected

With one of three down, a second that reboots waits, even beside the leader that it left. The leader sees the same in another run: it is cut off, the absent voter
returns and commits with the second, and then the one dies and the other is reverted. So any rule that goes on in the first run must forbid the second, in which a proven majority commits.

| Idea | Why it lost |
|---|---|
| The leader's word alone, while it is in its term | It may not know that it was replaced: row two above |
| Logging which voters are absent, and counting only the rest | Safe only if a voter that is logged as absent cannot make a majority on its return. Then killing a follower, later the leader, and starting the follower would wait, with no reboot at all |
| Leaving the counter in the peers' memory at a clean stop | A run in between, proven by its own counter and out of those peers' reach, leaves their copy stale |
| Trusting an absence that was too short for a revert | It trusts a clock, and no reboot is that short |
| The root file system as a second device, by default | A picture of a whole machine reverts both, and the counter would then vouch for the old disk |

## Shorter waits that were taken

- A member that drew its ID in this run is proven, so founding and healing never wait.
- Nobody waits for voters that are all back without their disks. The simulator found this: in 5 seeds of 8 the run got stuck, and in the one that was read, a peer had exposed the reverted disk
  of three, and the other two, one of them rebooted, waited for it for good. The one bad disk is then accounted for, and every disk that is left takes part.
- An unprivileged user keeps the counter in both `/dev/shm` and `/tmp`. A container's restart empties the one, and that of a service with a private `/tmp` the other.

## The counter

| Way to write it | Cost of each, on a busy machine | Outcome |
|---|---|---|
| A sync | A third sync before each acknowledgement; not built | It would survive a power cut. The file is synced only at a clean stop, and otherwise names its boot |
| `pwrite` | 6.4 µs | Landed first, in 26c5a9b. A test that delays every write by 300 ms then saw a removal time out |
| A shared mapping | 0.24 µs | Kept. The value and its checksum share one word, since a kill between two stores would have spoilt the proof |

`swapline resume` leaves a file in the data directory, since a login needs a leader. At first a voter deleted any such file when a wait began, in case it was old.
The command took that for consent and reported success. Now the voter passes over an old file, and the command keeps making a new one.

## What is left

- Several disks that are reverted and lose their counters, or a sole voter's, are the same byte for byte as those of a run without the write. `--counter-dir` is the outside defence.
- A counter knows only the runs that wrote it. A volume that runs elsewhere, and is then reverted to just where it left, passes. A run of the third release [trips a wire](../../bugs/forked-history/restart-counts-as-a-reboot-at-version-3.md).
- A voter of the third release cannot say that it has restarted, and counts as proven. Otherwise stopping one of three for its upgrade would stop the cluster.
  For such a candidate, an unproven voter applies the rule from the logs that its peers name when they stand.
