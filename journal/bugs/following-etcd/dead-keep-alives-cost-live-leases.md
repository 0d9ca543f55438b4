# Before the cut, keep-alives of dead leases cost others their live ones

**Status:** fixed.

**Found by** a model-run test of leases during a migration.

**How it showed.** 100 streams sent 200,000 keep-alives for leases that did not exist. Up to 5 of 6 other clients gave up their leases of 3 s. After the cut, the same flood cost none.

**Cause.** Each dead keep-alive took a renewal at etcd, and then a call to confirm the refusal. Live ones shared its batch, and got no answer until all of that was done.

**Fix.** If a batch has more than 32 keep-alives whose leases the mirror lacks, the others are renewed first. One list of etcd's leases, taken between two linearizable reads, then decides the rest.
Those that it has are renewed too, since the mirror may not have copied a grant yet. The script then lost no lease in 3 runs of 3, and had all 200,000 answers, against 35,224 in a run before.

**Option that lost.** To leave the surplus unsettled would send it through the log again every 100 ms.

**Cost.** Such a batch waits for a list of all of etcd's leases. That was not measured with many leases.

**Test.** `TestManyKeepAlivesOfDeadLeasesTakeFewCallsToEtcd` (lab/migrationtest).
