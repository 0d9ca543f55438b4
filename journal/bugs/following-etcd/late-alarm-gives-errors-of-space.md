# A failed cut's late alarm gave clients `database space exceeded`

**Status:** replaced by [a refusal](../../decisions/operations/refusals-before-the-cut.md#the-fence-of-etcd-35).

**Found by** the model that wrote [the fence of two alarms](space-alarm-lifts-the-fence-of-etcd-35.md).

**Cause.** The first alarm of a cut that has timed out can reach etcd after the leader has seen none left. Until the next poll lifted it, etcd's error was passed on.

**Fix.** After any cut, that error is passed on only if etcd has a space alarm of its own. Otherwise the outcome is unknown.
The write is not sent again, since a full etcd gives the same error for writes that it has made. A client of etcd itself gets the error of whichever alarm stands.

The test then failed once in eight runs, with `corrupt cluster`. A look at the alarms from before the cut failed could end last, and mark the fence as standing again.
That mark now only rises, and a write that waits for it in vain gets `Unavailable`.

**Cost.** One call to etcd for each such error.

**Tests.** `TestALateAlarmOfAFailedCutGivesNoErrorOfSpace` and `TestNoWriteIsPassedOnWhileHalfOfAFenceIsLeft` (lab/migrationtest).
