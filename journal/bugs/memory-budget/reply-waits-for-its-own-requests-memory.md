# A reply waited for its own request's memory

**Status:** fixed.

**Found by** a model-run test under heavy load.

**How it showed.** Large writes with `prev_kv` were applied, and timed out.

**Cause.** Requests held the share that their replies needed.

**Fix.** Such a reply may take the oversize place. That left 2 of 804 calls with `REFUSED_STREAM`, which clients report as `Unavailable`: a connection that had spent its share reset each new stream.
A write there is now refused with `too many requests`. [Reads are still reset](small-read-refused-beside-large-puts.md).

**Cost.** gRPC repeated a reset call once by itself, and does not repeat this refusal.

**Tests.** `TestAReplyDoesNotWaitForWhatItsOwnRequestHolds`, `TestACallOnAConnectionThatHasSpentItsShareIsRefusedWithAStatus` and `TestLargeWritesWithPreviousValuesAreAnsweredOrRefusedAsTooMany`.
