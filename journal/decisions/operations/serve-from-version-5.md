# Serve only from cluster version 5

**Status:** current.

## The problem

Release 5 could run beside releases 3 and 4. So it kept a second way to do much of its work: a read barrier and forecast renewals for long entries,
borrowed sessions, a tripwire for a release with no counter, and a fork test for peers that named no history. A model-run review of the open bugs found that
11 of 80 existed only in such clusters, and two of those lost writes. None could be fixed, since the faulty half was a released binary.

## Options

| Option | Verdict |
|---|---|
| Keep mixed clusters of versions 3 to 5 | The 11 bugs stay, and each new rule on forks needs a form for peers that cannot follow it |
| Also drop the old commands and rules | Only an election decides which entries of an old log are committed, and archives replay them too. Data would not open whole |
| Convert old disks offline | The same flaw: a converter cannot know what is committed |
| Run beside release 5 at version 5 only, and stop older clusters as a whole | Chosen. It extends [the path that releases 1 and 2 already took](upgrade-rule.md) |

A cluster below version 5 elects a leader, commits its old log by the old rules, and serves nobody until that leader has raised the version.

## Traps

A trial of the deletion reproduced the first three. Each has a test that fails when its guard is taken out.

| Trap | Guard | Test |
|---|---|---|
| Below version 4, a long entry applied whole. As a job, it had the next put refused, though that had been acknowledged | `apply/long.go` stays | `TestBelowVersion4ALongEntryAppliesWhole`, `TestFullStopKeepsTheWriteAfterALongEntry` |
| A held version never rose, and `upgrade finish` was refused like any client | The leader ends the hold first. A restore starts at 5 | `TestFullStopAndRestoreEndAHoldBelowVersion5` |
| Release 5 at version 3 or 4 does not hang up. One upgraded voter took the lead and raised a held cluster | Two disks below 5 do not talk (`peer.bothOld`). Refusing every low hello would not do: release 5 states 3 on an empty disk | `TestUpgradedVoterStaysOutOfAClusterThatRelease5HoldsBelowVersion5` |
| Commands are checked against version 5, so one could enter the log before the raise and apply by old rules | Below 5 the leader proposes only the hold's end, the raise and audits | `TestLeaderBelowVersion5ProposesNoWriteBeforeTheRaise` |
| Release 3 keeps no counter, so one from before its run is level with a rolled-back disk | A counter proves no disk below version 4 | `TestCounterFromBeforeARunOnRelease3ProvesNothing` |

Audits pass the fourth guard because a replica in dispute does no other chore, and so would never raise the version.
A job that the stop interrupts waits until after the raise (`TestFullStopInTheMiddleOfAJobFinishesIt`).

## One list of old rules

The state machine asked for the cluster's version in two dozen places. `schema.Rules` now names each of the 18 differences up to version 5, and a batch reads it once.
The unit fixtures had started at version 1, so most tests ran rules that no cluster used. At the newest version, 15 tests in `state` failed.
All were about an old rule, or relied on one unawares: one expected that a refused change of members leaves the hash alone, which has been false since version 3.

`BenchmarkApply` ran before and after this change, together with [the settings' unbuffered tree](../../bugs/credentials/old-tokens-outlive-the-fix.md), alternately and five times each, on a busy host.
A put took 2,960 to 3,450 ns before and 2,830 to 3,630 after. A compare-and-swap alone in its batch took 9,990 to 13,410 ns before and 11,060 to 13,170 after. So no cost showed, though one under a tenth would not.

## Wrong guesses

- **That `HearVersion` could go.** A replica that is fetching its first file knows no version, and would refuse the commands of version 6. The trial had also stopped using it in the check of commands, which went back.
- **That `Unpacks` and `Vetted` could go.** Release 5 compresses nothing for a peer that omits the first, and refuses a forced promotion without the second. Both are still sent.
- **That the tripwire's link would look after itself.** The deleted code also removed it as the version rose. The store does that now.

## What it costs

- Clusters at versions 1 to 4 need a stop, or a pass through release 5. The stop ends any hold, and closes the way back.
- A new cluster can no longer be started at an older version, as `--hold-cluster-version` is gone. So the simulator runs only the newest version, and tests of version 5 start from release 5's binary.
- Peer calls 6, 50, 51 and 80 must never be used again.
