# Prove, or wait for everyone

**Status:** current. It replaces the quorum of [a restarted voter proves its disk](proving-a-disk.md).

## The problem

With no proven majority, release 5 went on with four voters of five, or once every absent voter was back with an empty disk. Both rested on "at most one disk is bad".
A model-run review broke both on real processes, with a stale linearizable read in 4 runs of 4 each:

- Two voters of five return from snapshots while the third that has a write is down. The other four suffice.
- One voter of three is reverted, and the one that has the write starts before its volume is mounted. The empty directory ends the wait, and takes that voter's place. In one run the sound disk was then deleted.

## The rule

An election, or an unproven voter's return to counting, takes a proven majority or all voters. A brute-force test over up to seven voters shows that this is safe for any number of reverted disks.
It also shows that nothing smaller is, except for an even number of voters of which half are proven. That case was left out, for a rule of one line.

| Question | Answer | Why |
|---|---|---|
| Does an empty or set-aside disk count? | No | An unmounted volume looks empty, and a disk that was exposed may still be the only one with some write |
| What if the log ends in a change of voters? | A candidate needs every member's word that it has not committed. A follower needs a proven majority | Before, that was asked only of an even number of voters. With two reverted disks of three, a promoted learner can be the only one with a write |
| What of a voter that a forced promotion went without? | Nobody waits for it | Its ID was made up, and no disk has promised anything under it. Release 5 waited until that replica answered, which it may never do |

## What writing it found

**A waiver could outvote a voter that was running.** `swapline resume` let any majority elect. In a bare majority every voter that runs must grant, so that was sound. Now four of five wait too, and three of them could elect
without the fourth, which has the write. This was found by reading, after a test had ended in a wait with the holder present.

| Fix | Outcome |
|---|---|
| Every connected voter must grant | Not built. A voter that can send but not hear would make the command useless |
| The candidate's log must be no shorter than that of any voter that it hears | Kept, but not enough: the candidate may not hear the holder |
| The waiver names the longest log that its giver heard | Kept. If that voter then dies, the operator runs the command again |

**A follower could stay unproven beside a working leader.** It kept each peer's first report, and took a later "proven" only from the same term. Four of five had covered for that. It now also keeps the first report in which the peer was proven.

**A wrong guess:** that the cluster goes on by itself once the holder returns. If the holder has seen later states of the two reverted disks, they are set aside. Three unproven voters are left, and the operator must resume them.

**A test's own mistake.** It ran `resume` as soon as a voter asked, just before that voter heard the returning holder, and so lost the write, as the command warns. The tests now run it at the holder.

## Beside release 5

Its candidates still count four of five, and its voters still waive for empty disks. So a new voter grants such a candidate nothing unless the voters that could grant suffice, by their reports. It skips that check while all that it hears are proven,
so an ordinary failover waits for no report. It ignores an old peer's waiver, unless that peer has `--unproven-wait`: the report does not say whether an operator gave it. Four old voters can still go on among themselves.

## Cost

With no proven majority, a voter or disk that does not come back takes `swapline resume`. That includes one voter of three that is emptied while another reboots, which used to heal in about 2 s.
The fault tests needed an operator for that case, who resumes only if every absent voter has lost its disk.

## Tests

`TestTwoRevertedVotersOfFiveLoseNoWrite`, `TestRevertedVoterBesideAnUnmountedVolumeLosesNoWrite` and `TestUpgradedVotersElectNoRevertedVoterOfRelease5` use real processes. Each gave a stale read with the old rules planted again.
The simulator's `revert-several` finds each old rule, planted again, in its first seed: `four-of-five-suffice` and `empty-disk-ends-the-wait`.

An older planted bug, `unproven-voter-helps-any-leader`, went unfound in 60 seeds. It removed one of two checks, and the other still held the voter back. It now removes both.
