# A partial replica's watch gave a compacted previous value

**Status:** fixed.

**Found by** the scenario that compares a partial replica with a voter, in 13 runs of 60.

**How it shows.** A watch outside the prefixes, from the revision of a compaction that had just ended, got a previous value where a voter gave none. The test was at first widened to accept it.

**Cause.** The upstream keeps the view from before a compaction for 3 s, for the watchers that are a moment behind. New watchers were served from it too.

**Fix.** A watcher that is created at the floor gets its first revision from a request without previous values. Earlier watchers keep theirs, as at a voter.

**Cost.** One more request for such watchers.

**Test.** `TestOutsideWatcherFromTheFloorGetsNoCompactedPreviousValue`. `TestPartialFilesFromDeltasALeapAndPiecesAnswerAsTheVoterDoes` again accepts no difference.
