# Keep-alives waited for a long write under an upgraded leader, at cluster version 1

**Status:** replaced by [the upgrade rule](../../decisions/operations/upgrade-rule.md): a build runs beside one release only.

**Found by** a model's search for the part of [an open bug](long-write-with-an-old-leader-or-no-token.md) that this build controls.

**How it showed.** With one follower still on the first release, a keep-alive at an upgraded replica waited 11.1 s in a write of 11.2 s.

**Cause.** At version 1 each voter sent its renewals as plain writes, and the leader forecast only the command of version 2.

**Fix.** A voter hands its renewals to the leader, as a read replica does and as every release accepts. An upgraded leader forecasts them by the same rules. The first release knows
no "unsettled", so a batch with one such lease waits whole. The wait in that write was then 0.2 s.

**Cost.** None measured. No format changed.

**Still open.** A leader of the first release, and a holder at a voter of an earlier release, are beyond this build. With authentication on, version 1 authorises a keep-alive by a read,
and a read must wait, since a replica of the first release shows a long write unannounced.

**Tests.** `TestKeepAlivesPassALongWriteBesideAFollowerOfTheFirstRelease` (lab/scenarios) failed without the fix. `TestARenewalOfTheFirstVersionIsForecastWholeOrNotAtAll` (lease) has the rules.

A model-run test of the fix revoked a lease of 60,000 keys through a voter of the first release, six times, under leaders of both builds. None of about 1,800 keep-alives at the three voters was answered "alive" if it began after the end had been seen.
