# A PEM block of another kind among the keys for JWTs was dropped in silence

**Status:** fixed.

**Found by** a model-run try at breaking [the shared reader](comment-in-a-pem-file-keeps-a-removed-key.md), which caused it. No release has it.

**Cause.** That reader returns the blocks of one kind, so an appended `RSA PUBLIC KEY` or `CERTIFICATE` was never seen.

**Fix.** Each such block is a key that is left out, with the usual warning.

**Test:** `TestABlockOfAnotherKindIsNotLeftOutInSilence`.
