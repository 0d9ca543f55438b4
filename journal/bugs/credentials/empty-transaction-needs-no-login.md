# A transaction that named no key needed no login

**Status:** fixed.

**Found by** a model-run test of leases, access and limits.

**How it showed.** With authentication on, 200 empty nested transactions with no credential got 200 answers and made 200 log entries.

**Cause.** Rights were checked for each comparison and operation, and there were none.

**Fix.** Any transaction needs a known user, from cluster version 5. The first guess was that no version was needed, since no key changes. But a large empty transaction can begin a job, which is state.

**Cost.** etcd answers such a transaction, so the fix at first failed `TestAuthAgainstEtcd`. That comparison now requires this refusal, and etcd's answer to every other transaction.

**Test.** `TestTransactionThatNamesNoKeyNeedsALoginFromVersion5` failed without the fix. The script that showed the bug passes.
