# A batch of keep-alives could outgrow a call between replicas

**Status:** fixed.

**Found by** [a model-run reading of the fast paths](../../reviews/jobs-and-fast-paths.md).

**How it showed.** In a unit test only. 90,000 keep-alives with different tokens of 200 bytes, or 400 from users with the longest names, make a batch of over 16 MiB.
By reading, no replica sends such a call, so every keep-alive in the batch gets `Unavailable`, those of other users too.

**Cause.** The renewer has room for 131,072 keep-alives with 256 bytes of credential each, which is twice what a call holds. All that wait go in one batch.

**Fix.** A batch of over 15 MiB is committed in halves. Less room would have refused keep-alives that fit.

**Cost.** Such a batch takes several commits in a row. One that weighs over 30,720 keep-alives is encoded once more, to measure it.

**Test.** `TestABatchWithManyCredentialsFitsTheCallsBetweenReplicas`.
