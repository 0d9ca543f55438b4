# A replica that swapped in a file listed a change of voters too soon

**Status:** fixed.

**Found by** reading, after the fix for [a lagging replica's list](lagging-replica-lists-a-voter-too-soon.md). A unit test then showed it; no run of separate processes has.

**How it showed.** A replica took a file whose last entry was a promotion, and listed the new voter at once, before the marker that makes a restarted majority count it.
Had it been elected, it would have appended no marker either.

**Cause.** Only the log told whether a change had its marker, and a swap empties the log. So does a restart on a file that is ahead of it.

**Fix.** From cluster version 3 the file has the index of the last change of members, and of the last leader's first entry that directly follows it (`state/marker.go`).
The store goes by that where its log ends.

**Not chosen.** A donor that waits for the marker before it sends: the marker may need the receiver's vote, and both would wait for good. A receiver that waits for any later entry: an idle cluster has none.

**Cost.** One small entry in the file, written at a change of members and read at an election. A cluster at version 1 or 2 behaves as before until its upgrade is finished.

**Test.** `TestAFileThatEndsBeforeAChangesMarkerIsNotListed` (store) failed without the fix.

**A model-run test of the fix** had wiped voters and read replicas take files among changes of members and kills of leaders, and then asked each idle replica for the list. None hung in 215 rounds.
