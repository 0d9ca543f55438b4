# The keep-alive of an overdue lease cost other clients their leases

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** 20,000 leases ran out together, and 200 of their holders came back. 4 to 9 of 50 healthy clients lost their leases, and none did at etcd itself.

**Cause.** etcd holds such a keep-alive until it has revoked the lease, and answers a stream in order. Many clients' keep-alives share the leader's streams.

**Fix.** After 100 ms without an answer, the leader asks whether the lease at the head is overdue. If so it leaves that one unsettled, and gives each one behind it a stream of its own. The tester's script then lost 0 of 50.

**Option that lost.** To give up by time alone would leave every keep-alive unanswered at an etcd that is merely slow.

**Test.** `TestAKeepAliveOfAnOverdueLeaseHoldsUpNoOther` (lab/migrationtest).
