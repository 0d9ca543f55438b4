# A move sent no progress if its own file had not been compacted

**Status:** fixed.

**Found by** a model-run test of the clients.

**How it showed.** A replica was cut off before the store's first compaction. Its quiet watch resumed from its start elsewhere, and was cancelled.

**Cause and fix.** As for [a moved watch that heard the past](moved-watch-hears-the-past.md): the local floor says nothing of the store's, and is no longer looked at.

**Test.** `TestQuietWatchIsMovedPastTheFirstCompaction` failed without the fix.
