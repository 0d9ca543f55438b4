# A voter cloned with its memory ran beside the original

**Status:** fixed.

**Found by** a model-run review. The documents admitted it, and the unreleased commit b32ac4e had this fix.

**How it showed.** With a server that numbers all its runs alike, a clone of a running voter was welcomed under the original's ID. No real machine was cloned.

**Cause.** A peer probed the old link only if a greeting had another number for its run.

**Fix.** A process closes its link before it greets again, so the old link is probed at every greeting, and an answer on it is another process's. A link that is superseded is always closed.

**Cost.** Up to 300 ms more for a reconnection whose old link is half open. A clone that only peers cut off from the original hear is not found until they meet.

**Tests.** `TestCloneOfARunningVoterWithItsMemoryIsTurnedAway` failed without the fix.
