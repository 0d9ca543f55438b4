# A reply waited for its own request's memory

**Status:** open in part.

**Found by** a model-run test under heavy load.

**How it showed.** Large writes with `prev_kv` were applied, and timed out.

**Cause.** Requests held the share that their replies needed.

**Left to try.** Such a reply may now take the oversize place. The script has no time-out any more, but still fails: 2 of 804 calls got `REFUSED_STREAM`, for a cause that is not known.

**Test.** `TestAReplyDoesNotWaitForWhatItsOwnRequestHolds` failed without that change. `TestLargeWritesWithPreviousValuesAreAnsweredOrRefusedAsTooMany` shows what is left, and is expected to fail.
