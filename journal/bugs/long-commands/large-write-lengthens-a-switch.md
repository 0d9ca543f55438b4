# A very large write paused all writes for over 2 s in a switch of regions

**Status:** fixed.

**Found by** a model-run review of the standby region, in the simulator.

**How it showed.** Two large deletions were sent while the voters were in both regions. Other writes paused for 3.3 s in one run of four.

**Cause.** Writes wait for a job, and each of its steps then takes a round trip between the regions.

**Fix.** While the record says that a switch is under way, the leader refuses a client's write that would begin a job. It adds no voter while a job runs. The leader's own expiries go on.

**Not chosen.** Holding the write until the switch ends would outlast its 3 s of patience. Refusing the jobs that tests draw at random too refused every put in the simulator, and would leave jobs in a switch untested.

**Cost.** Such writes are refused for the 12 s or so of a switch, and for as long as one is stuck. The expiry of a lease with very many keys can still lengthen the pause.

**Tests.** `TestLargeDeletionPausesWritesForUnder2sInASwitch` (sim) was expected to fail at times. It now deletes enough keys to be large, and also requires that a refused deletion has had no effect. It failed in four runs of four without the fix.
