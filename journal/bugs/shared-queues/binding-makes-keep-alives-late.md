# A loop of `access bind` made keep-alives late

**Status:** fixed.

**Found by** a model-run test of access, which saw it once: beside 40,000 leases, keep-alives were 3 s late.

**Cause.** Any change of a rule emptied the caches of callers' rights. The applier then matched each machine's name against every pattern again, in front of all other keep-alives.

**Fix.** A change names whom it can concern: the holders of its role, or for a pattern the names that start with the text before its first `*` (`state/auth/editlog.go`).
With 40,000 machines and 100 other patterns, identifying all of them after one bind took 656 to 743 ms, and now takes 34 to 41 ms (`BenchmarkIdentifyAFleetAfterABind`, three runs each on busy cores). The loop was not run again on real processes.

**Not chosen.** To match each cached name against the changed patterns would grow with every bind.

**Left.** A pattern that starts as the fleet's names do, or a change of the fleet's own prefix, still costs each machine once.

**Test.** `TestAChangeOfARuleCostsOnlyTheCallersThatItCanConcern` failed without the fix.
