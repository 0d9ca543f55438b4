# A space after a comma made a partial replica hold the wrong prefix

**Status:** fixed.

**Found by** a model-run test of config files. With `follow-prefix: /a/, /b/` the replica held " /b/", and passed every read of /b/ on.

**Cause.** Lists of URLs drop such a space, and this list did not.

**Fix.** The start fails, and names the prefix. A key may begin with a space, so dropping it would be a guess. The first prefix may still have one.

**Test.** A row of the test of mistaken settings in `internal/config`.
