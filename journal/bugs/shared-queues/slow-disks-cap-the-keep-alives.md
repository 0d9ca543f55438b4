# On slow disks, a large fleet lost its leases

**Status:** fixed.

**Found by** a model-run test of the newest fixes.

**How it showed.** With syncs of 800 ms, Go clients gave up about 34,000 of 40,000 leases of 10 s. With 4,000 leases they lost none.

**Cause.** The leader let 16,000 keep-alives into its log at a time, to bound the applier's work. With commits of 2.3 s that is 7,000 a second, and the fleet needs 12,000.

**Fix.** That room grows with the time that disks and distance give a commit, up to eight times.

**Test.** `TestAFleetsKeepAlivesShareOneSlowCommit` (serve/write). The tester's script then lost none of 40,000, in one run.
