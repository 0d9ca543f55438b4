# With any quota set, one transaction of many deletions stopped every replica

**Status:** fixed.

**Found by** a model-run test of single requests and settings.

**How it showed.** A nested transaction deleted 123,462 single keys. No read was answered for 18 s or more, and a renewed lease was lost.

**Cause.** The check of quotas went backwards, and put each deletion at the front of a sorted slice.

**Fix.** It sorts the deletions once, and finds which puts remain with a `coverage`, a Fenwick tree over the keys that are put. Verdicts and counted work are unchanged, so no version is needed.

**Test.** `TestManyDeletionsCostAlikeBesideAQuota` took 10.4 s against 0.10 s without the fix. In the script that showed the bug, reads now stop for 0.2 s (one run).
