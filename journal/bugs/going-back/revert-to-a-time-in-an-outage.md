# `revert` to a time in an outage undid earlier writes

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** Two voters of three were killed. A revert to a time 3 s later deleted keys that had been acknowledged before the kill.

**Cause.** The last second of writes before an outage has no note until it ends. A note that was up to 5 s old stood for the time, where the manual says one.

**Fix.** A note may be a second old. Members take four a second, on a goroutine of their own, so that a slow chore refuses no time.

**Cost.** Before a migration's cut, each note is a round with etcd.

**Test.** `TestATimeInAnOutageIsRefusedUnlessNothingWasWrittenAroundIt`.
