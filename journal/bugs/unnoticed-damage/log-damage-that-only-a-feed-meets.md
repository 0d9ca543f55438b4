# Damage in the log went unreported if only a read replica met it

**Status:** fixed.

**Found by** the unreleased work at b32ac4e, whose test this one follows.

**How it showed.** An entry that had left a voter's memory was damaged on disk. A read replica needed it, and the voter carried on as if its disk were sound.

**Cause.** Each reader of the log had to act on an error itself, and only raft did.

**Fix.** The log itself tells the replica of any entry that it cannot read, as the state file does.

**Test.** `TestLogDamageThatOnlyAFeedMeetsIsReported` (lab/scenarios).
