# A leader that was stopping was elected again

**Status:** fixed.

**Found by** a model-run test of leases, which saw it once on slow disks. Writes stopped for 12 s.

**Cause.** By reading: after a failed hand-over the old leader has the longest log, so it can win. A leaving leader then went by the rule for priorities, which waits 2 s, and 20 s after an earlier try. Meanwhile it refuses the others' writes as it stops.

**Fix.** A leaving leader hands over at its next heartbeat, to any voter that is ready to lead (`raftnode/abdication.go`). A stop joins a hand-over that is under way, and no longer waits for that very successor once another voter leads.

**Test.** `TestALeavingVoterThatIsElectedAgainHandsOverAtOnce` (simulator) failed without the fix.
