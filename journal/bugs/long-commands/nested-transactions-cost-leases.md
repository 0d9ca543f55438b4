# Transactions that nested very many empty ones cost short leases

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** Twelve clients each sent transactions of 1.4 MB that nested 346,200 empty ones. A renewed lease of 3 s was lost within seconds.

**Cause.** A nested transaction takes four bytes and counted no work. One such entry held the applier for 0.3 to 0.5 s on busy cores, about half of it in decoding.

**Fix.** A request may nest 32,768 transactions in all, which is the most operations that any setting allows a flat one. Two levels at the default settings nest at most 4,160.
More are refused before they are decoded. Below that, the leader counts each as work, so it has fewer such entries under way.

**Not chosen.** Making it a job. Each step decodes or walks the whole request, so no entry would be shorter.

**Cost.** etcd takes such a request, so this is a new difference.

**Test.** `TestShortLeaseOutlastsTransactionsThatNestVeryManyEmptyOnes` lost its lease in 2 runs of 2 without the fix, and in none of 3 with it, on three shared cores.
