# The preview of a revert listed keys that the revert would skip

**Status:** fixed.

**Found by** a model-run test of the operator's tools: "Would skip: 0", and then "Skipped: 1" with no write in between.

**Cause.** Only a write's condition noticed a later put.

**Fix.** The preview and the run ask [the same watch](revert-repeated-a-write.md). Only the server knows whether a write is too large or over a quota, and the manual says so.

**Test.** `TestRevertShowsTheKeysThatItWillSkip`.
