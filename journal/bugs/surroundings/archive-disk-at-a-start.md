# A read replica did not start while its archive's disk was read-only

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**Cause.** The directory was made, locked and read outside the loop that retries.

**Fix.** A start fails only if another replica has the directory, or the path is not a directory. Any other failure is logged and retried, while the lag is infinite.

**Test.** `TestAFailingDirectoryIsOpenedOnceItWorks`.
