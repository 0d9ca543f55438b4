# A large write applied after an alarm or a quota that forbade it

**Status:** fixed.

**Found by** a model-run test of storage and the applier.

**How it showed.** A transaction deleted 400,000 keys and put one. A quota of 0 keys, or a `CORRUPT` alarm, was acknowledged meanwhile, and a read after that showed no trace of the transaction. It showed a second later.

**Cause.** A job meets the alarms and quotas at its start, and takes effect at its end. Both kinds of command could pass it.

**Fix.** Both wait for a job outside the log, as changes of users do. That alone leaves a gap: a new leader can propose one before it has applied the entry that began the job. So from cluster version 5, one that is in the log is refused and proposed again. Entries of version 4 apply as they did.

**Test.** `TestAlarmsAndQuotasStayOutOfTheLogDuringAJob` and `TestAlarmsAndQuotasWaitForAJobFromVersion5` both failed without the fix. The script that showed the bug passes.

**Turned down.** Holding back only the acknowledgement: other clients would still see the alarm before the write.

**Cost.** An alarm, or a change of a quota or a rate, waits a few seconds for each million keys of a running job.
