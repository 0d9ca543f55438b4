# After an upgrade, a wrong file and its copy could outvote the right one

**Status:** replaced by [the upgrade rule](../../decisions/operations/upgrade-rule.md): a build runs beside one release only.

**Found by** reading [the audit's own entry](../../decisions/membership/audit-witnesses.md), in a model-run review.

**How it showed.** Three voters of the first release were upgraded, and two were given the same wrong value, as a donor and its copy would have. At the first audit the right one set its disk aside.

**Cause.** The first release kept no record of the files that it took, and each of its disks counted as an independent witness.

**Fix.** All its disks, its ballots and the files taken from it share one unknown origin, until an audit has confirmed them.
Voters that still run the first release judge each other by its own rule, which no new build can change.

**Cost.** After such an upgrade nobody is outvoted until one audit has found all voters alike.

**Test.** `TestDisksOfTheFirstReleaseOutvoteNobodyUntilAnAuditHasConfirmedThem` (lab/scenarios).
