# A move by a snapshot started three stores from etcd's stale settings

**Status:** fixed.

**Found by** a model-run test of the manual's steps.

**How it showed.** Each member of an etcd of three listed only itself in `initial-cluster`, which etcd ignores after its first start. Every step passed, three stores served, and one lock was granted three times.
With the lists that `member add` prints, the first member bootstrapped alone. `status --check` exited with 0.

**Cause.** The import dropped etcd's members, so nothing compared the settings with them.

**Fix.** A restore keeps the snapshot's voters in the seed. The rehearsal and the start refuse a list that has one of them, by name or address, and is no longer than half of them. A list that was given to the restore is the operator's word.
`status --check` fails for endpoints of several clusters.

**Option that lost.** To refuse any short list would also stop a copy that is served to be read. A backup of Swapline needs no such rule, since its voters already refuse such settings at each start.

**Cost.** The rehearsal reads the snapshot once more. A seed's identity has a new field, which release 6 ignores.

**Tests.** `TestAMinorityOfEtcdsVotersDoesNotBootstrapFromItsSnapshot` and `TestTheCheckOfStatusFailsForEndpointsOfSeveralClusters`.
