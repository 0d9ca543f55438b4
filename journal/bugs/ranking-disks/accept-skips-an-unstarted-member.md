# `accept` went on without a listed member that had no name yet

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** A voter saved `member add` and went down. The new member then joined and took a write. After a lost majority, the accepted voters started without that member, with no `--give-up`.

**Cause.** A member with no name was taken never to have served. That held only until this disk stopped.

**Fix.** It is awaited like any other, and named by its peer URL. The exception is a disk that lists one started member, without which nobody can join.

**Cost.** A member that was added and never started must be given up.

**Test.** `TestWhoHasNotShownAllThatItMayHaveIsAwaited` (join).
