# A standby's replica stayed out on an empty disk once the voters had been replaced

**Status:** fixed.

**Found by** a model-run test of replacements on real processes.

**How it showed.** Every address in its settings was a healthy read replica of the store, and it logged that no peer had the store.

**Cause.** With `--region`, an empty disk surveys its peers, and only members answer that.

**Fix.** If no member answers, it asks the same addresses for their claims, which list the members, and surveys those. Every release's read replicas give that list.

**Not chosen.** If read replicas answered the survey, older releases would take them for members. Reminders from the leader would reach only a standby that is registered.

**Cost.** One more round of calls while no member answers.

**Tests.** `TestAnEmptiedStandbyFindsTheStoreThroughReplacedVoters` (sim) failed without the fix.
