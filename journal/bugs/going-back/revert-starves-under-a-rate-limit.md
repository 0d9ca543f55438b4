# `revert` starved itself under a rate limit

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** Under `--writes 5`, a revert of 2,000 keys failed after 62 s, half done. No release had this.

**Cause.** [After a failed try](revert-repeated-a-write.md) it made an empty write, which took the token that the next try waited for.

**Fix.** A refusal by a rate limit had no effect, so no empty write follows one.

**Test.** `TestRevertSpendsARateLimitOnItsWrites`.
