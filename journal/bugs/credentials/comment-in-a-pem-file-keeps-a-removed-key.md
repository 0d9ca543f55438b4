# A comment at the end of a PEM file kept a removed JWT key valid

**Status:** fixed.

**Found by** a model-run test of access on release 6. A leaked key was replaced by a comment, and its JWTs still wrote.

**Cause.** The keys had a PEM reader of their own, which failed on text after the last block.

**Fix.** Keys and certificates share `keyfile.Blocks`, which refuses only a block that is begun and not whole.

**Test:** `TestAKeyIsRemovedWhateverElseTheFileHas`.
