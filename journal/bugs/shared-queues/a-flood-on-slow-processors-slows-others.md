# On slow processors, one user's flood slows others fourfold

**Status:** fixed.

**Found by** [a model-run check of the promises](../../reviews/promise-check-version-4.md).

**How it shows.** Three voters share two cores of a busy machine, and one user floods them with puts of 4 KiB. In four runs, another user's median put went from 4.0 to 4.4 ms alone to 17.4 to 18.4 ms. Three of those are over the check's limit of four times.
No request failed. That check's one run of 75 ms did not recur, and stays unexplained.

**Cause,** by reading and in the gate's model. The gate allows twice what a write takes in a probe. But a probe leaves eight of the flood's writes under way at each replica. Where those take longer than a commit, the probe measures the flood.

**Tried.** Allowing only 2 ms more than the probe's time. The case then passed three runs of three, but a load that the cluster can carry piled up after a stall (`TestALoadThatTheClusterCanCarryDoesNotPileUp`).

**Fix.** [One queue for writes](../../decisions/load/one-queue-for-writes.md) has no probes. Its target comes from the time of a sync and a round trip, which a flood does not change, and its window falls to two writes.

**Cost.** None that was measured: the flood gets more done than before.

**Test.** `TestAFloodOnSlowProcessorsSparesOthers`, which was expected to fail. Another user's median write now takes 13 ms in the model, and 4 ms alone.
