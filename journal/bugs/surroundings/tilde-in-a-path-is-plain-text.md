# `data-dir: ~/x` passed the check, and named a folder called ~

**Status:** fixed.

**Found by** a model-run test that typed settings as people do, on release 6.

**Cause.** Only a shell expands `~`. The store so lay under the working directory, and a start from another found it empty.

**Fix.** The check that refuses a URL as a path refuses this too. Expanding it was not chosen, since that would move an existing store.

**Test:** `TestAPathThatOnlyAShellWouldExpandIsRefused`.
