# The mirror followed an etcd that had been restored

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** Once etcd's revision had passed the mirror's again, linearizable reads lacked acknowledged puts.

**Cause.** The checks failed one try each, and recorded nothing.

**Fix.** A member is examined on each new connection and after each outage: its revision, its users' stamp, and the first change of each of the mirror's last 32 revisions. A new snapshot is compared too. A difference commits the final phase `Diverged`, in which all clients are refused.

**What is left.** This alone missed [a restore with the same last changes](restore-with-the-same-last-changes.md). A replica of the fourth release does not know the phase: as the leader it refuses writes and linearizable reads, but goes on copying.

**Cost.** Some 34 small calls for each new connection, and a new value in the stored record. A restore of etcd means beginning again.

**Tests.** `TestAMirrorOfAnEtcdThatHasGoneBackRefusesClientsForGood` (lab/migrationtest).
