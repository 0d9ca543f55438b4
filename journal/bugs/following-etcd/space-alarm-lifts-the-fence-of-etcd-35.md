# A fenced etcd 3.5 took deletions after its space alarm

**Status:** replaced by [a refusal](../../decisions/operations/refusals-before-the-cut.md#the-fence-of-etcd-35).

**Found by** a model-run test of the migration.

**How it showed.** A refused put raised `NOSPACE`, and etcd then acknowledged a deletion.

**Cause.** In 3.5 the first alarm of a kind takes the place of the other kind.

**Fix.** The fence of 3.5 is `NOSPACE` and then `CORRUPT`, so etcd's own alarm is never the first. Refusing to cut near the quota was not needed.

**Cost.** The pause has one more commit of etcd's, and waits for the writes under way. A first alarm that came late [gave errors of space](late-alarm-gives-errors-of-space.md). The pair brought [two new bugs](half-a-fence.md), and is now used only if etcd may be near its quota.

**Tests.** `TestTheFenceOfEtcd35OutlastsItsSpaceAlarm` (lab/migrationtest).
