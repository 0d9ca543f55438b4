# A backup from before the cut lacked leases that Swapline had granted

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** In 7 of 8 backups, a lease that had just been granted was missing, or came back with a TTL of 10 s.

**Cause.** Leases were copied only by a poll, for which neither a grant nor a backup waited. So were revocations.

**Fix.** The leader commits each grant and revocation before it answers, unless a cut copies it. Those made on etcd itself still come by the poll.

**Cost.** One commit of Swapline's for each.

**Test.** `TestABackupFromBeforeTheCutHasTheGrantsAndRevocationsThatWereAcknowledged` (lab/migrationtest).
