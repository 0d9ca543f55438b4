# A write that filled etcd was called refused, and applied

**Status:** fixed.

**Found by** a model-run reading of the code, and then shown on real processes.

**How it showed.** Of 64 puts through Swapline that got `database space exceeded`, at least 40 were in etcd. That breaks write-2.

**Cause.** etcd checks its quota before it proposes a write, and again as it applies it. The second check changes only the answer. Swapline passed that on as a refusal.

**Fix.** After that error the leader asks for etcd's revision. The write counts as refused only if the revision is still the one that the copy had before the call. Otherwise its outcome is unknown.
A grant with a chosen ID is looked up. A grant with no ID may leave a lease that nobody knows, which has no keys and expires.

**Option that lost.** To go by whether the alarm stood before the call takes a second call for every write, or a memory that a cleared alarm makes wrong.

**Cost.** One read of etcd's for each such error. While deletions go on at a full etcd, some refused writes get a time-out.

**Test.** `TestAWriteThatFillsEtcdIsNotCalledRefused` (lab/migrationtest).
