# Queued long writes stopped reads on every replica

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model-run test of client histories.

**How it showed.** Fifty transactions of about 0.2 s each, sent at once, stopped linearizable reads everywhere for over 6 s, with no fault.

**Cause.** The leader admitted writes by their bytes, so seconds of work could be in the log at once. The barrier knows only the long command that the leader's applier is on. Once a quicker follower had published that one, the read index covered the whole queue.

**Fix.** Only keep-alives enter the log behind a long command. The leader guesses the work of each write that names a range or a lease, by walking its own index (`state/work.go`), and splits a batch by that. A write that looks long takes the whole window, and one that proves long shuts it. Long expiries, changes of members and a rise of the cluster's version wait in the same window. A write's 3 s of patience count from the end of the last long command, and its search for a leader from the loss of the one that kept it waiting. Otherwise slow writes would have become errors.

The guess binds no replica, so it needs no cluster version. If it is too low, other writes can enter for the tens of milliseconds until the applier finds out. That takes many keys written between the guess and the command, or a transaction that a replica of an earlier release has passed on.

Other ways were weighed and not built. The index's counts are a cheaper guess, but miss deleted keys, which a comparison visits too. Followers could announce the long commands that they begin, but that helps no keep-alive. A forecast that applies pending changes of rights would be a second state machine, in which each mistake is a false "alive".

**Cost.** Long writes go one at a time, each with its own commit. The leader walks a wide write's ranges once more, up to 131,072 entries. Writes that are not long, but have over 3 s of work ahead of them, are now refused with no effect, where they waited in the log. The fifty took 10.1 s on a shared machine, against 9.5 s when the bug was found, and reads stopped for 0.19 s.

**Tests.** `TestReadsGoOnWhateverComesWithALongCommand` failed without the fix. `TestOnlyKeepAlivesEnterTheLogBehindALongCommand`, `TestABatchEntersTheWindowInPiecesOfBoundedWork`, `TestAWriteThatWaitedForALongCommandFindsTheNextLeader` and `TestLeaderForeseesLongCommands` cover the parts.
