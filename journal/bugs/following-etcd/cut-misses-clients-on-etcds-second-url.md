# The cut overlooked the clients on one of etcd's URLs

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** With etcd 3.6.4 on two client URLs, the cut went ahead beside a client that watched and wrote.

**Cause.** That release publishes the call counts of only one listener. In etcd's source, 3.6.5 lacks the fix and 3.6.6 has it.

**Fix.** The cut says that it cannot tell for 3.6.0 to 3.6.5.

**Cost.** Those releases need `--ignore-clients`, even with one URL.

**Tests.** `TestACutDoesNotTrustTheMetricsOfAnEarlyEtcd36` (lab/migrationtest).
