# `accept` preferred a later term to a committed write

**Status:** fixed.

**Found by** a model-run test of the recovery tools.

**How it showed.** Of five voters, two disks were left. One had a write that a read had returned. The other had the first entry of a leader that nobody followed, and won.

**Cause.** Founders were ranked as raft ranks logs, term first. That finds every committed entry only among a majority. Two disks at one index were ranked by their hashes.

**Fix.** `accept` records an outline of the log: the last entry known to be committed, and the end of each later term. The most advanced disk must cover each other one: it has
that one's last entry, or has committed past it by index or by term. Otherwise nothing is founded, and the log names both. Different contents at one position are refused too.
The outline is saved before the log is applied, since afterwards the file cannot tell what was committed.

**Not chosen.** Ranking by the last entry that holds a command would have founded by itself in this case. But founders of the second release would rank otherwise, and two
that each take the other for newer both give up their data. Keeping one order and adding a refusal cannot do that.

**Cost.** After a crash in an election, an operator may have to choose. A disk that the second release accepted has no outline, and is ranked as before: accept it with this build.

**Tests.** `TestAcceptedDisksWhoseLogsForkedFoundNothing` failed without the fix. `TestALogCoversAnotherOnlyIfItHasAllThatMayHaveCommitted` has the rule.
