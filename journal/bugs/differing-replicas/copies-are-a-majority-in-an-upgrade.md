# A wrong voter and its copy served during an upgrade

**Status:** fixed.

**Found by** a model-run test of the fix for [mixed builds](mixed-builds-differ-and-serve.md). **Fixed, but for copies that the first release made.**

**How it showed.** Two upgraded voters had one wrong file, and the third ran the second release. Both saw the difference, and went on giving the wrong value.

**Cause.** Among mixed builds, a replica went on if most voters had its hash, whether or not they were copies.

**Fix.** It needs a majority of the [witnesses](../../decisions/membership/audit-witnesses.md) too, as a verdict does.

**Cost.** If the two are right and the earlier release is wrong, they now stop, and their clients may move to it. The ballots are the same in both cases. This build then gives no wrong answer in either,
and stopping the earlier release is the operator's one step.

**Left.** The first release kept no record of its copies, so two wrong disks from it give the same ballots as two right ones. No rule on ballots can stop the first pair and spare the second.
Stopping both would halt every upgraded voter in any upgrade from that release in which one voter differs, and leave all clients to that one. They count as originals here, though they outvote nobody.

**Tests.** `TestWrongVoterAndItsCopyAmongMixedBuildsGiveNoWrongAnswer` (lab/scenarios) was an expected failure. It now requires that both are in dispute and keep their disks.
`TestCopiesThatTheFirstReleaseMadeAreNotFavouredAmongMixedBuilds` (upkeep) is expected to fail.

A model-run test of the fix ran the costly case: the right pair stopped, and the wrong voter of the second release answered linearizable reads. Removing it through one of the pair brought both back.
The fix stays, since with these ballots the pair is no more likely to be right than wrong, and one build stops there too.
