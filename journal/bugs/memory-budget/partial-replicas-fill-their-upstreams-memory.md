# Partial replicas filled their upstream's memory

**Status:** fixed.

**Found by** a model-run test of watches and partial replicas, on real processes.

**How it shows.** Eighty partial replicas each had a watch with previous values outside their prefixes. One deletion of 40 MB took their voter from 141 to 4,543 MB.

**Cause.** Each request encoded up to 32 MiB, and copied it, with no claim on the pool. A leap built a delta of up to 16 MiB in the same way.

**Fix.** A reply holds under 512 KiB with no claim. A larger revision goes by itself: it is measured, waits for its claim, and is then encoded once. A leap claims as its delta grows. With no room it drops the delta, waits, and goes on from the last one sent.

**Cost.** A large revision is read twice, and can wait behind other partial replicas' slow links. A leap's list of locators, 16 bytes for each change, is still not charged.

**Test.** `TestLargeRepliesToPartialReplicasWaitForTheUpstreamsPool`, `TestLargeLeapWaitsForThePool`.
