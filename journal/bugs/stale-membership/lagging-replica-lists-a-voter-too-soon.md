# A lagging replica listed a voter before a restarted majority would count it

**Status:** fixed.

**Found by** a model-run test of membership. The simulator and a review of the unreleased b32ac4e found the last three gaps below, and their fixes and tests come from there.

**How it showed.** A read replica that was fetching a file listed a promoted learner as a voter. All members crashed, and two of the three listed voters elected nobody.

**Cause.** The replica waited for the marker in its own log, though a peer had given the list. There were four more ways around the marker:

- A wait that ran out gave the list anyway.
- The wait went by the applier's index, which trails the published view.
- A new leader's first entry passed for the marker, though it may carry the older commit index.
- So did the next change, if the caller of the last had given up.

**Fix.** The peer that reads the list waits, and a wait that runs out is `Unavailable`. A new leader holds writes and changes behind a change that it inherits, and then appends a marker.
The second release does not, so a first entry still ends the wait until the cluster is at version 3.

**Cost.** A member list, even a serializable one, fails while a change lacks its marker and no majority can save one. A new leader reads its log's last entry.

**Tests.** `TestAPeerGetsAMemberListOnlyAfterTheMarker` (read); `TestAChangeThatALaterLeaderCommitsGetsAMarkerBeforeAnyWrite`, `TestAChangeWhoseMarkerWasLostWithItsLeaderGetsAnother`,
`TestNoChangePassesForTheMarkerOfOneThatWasGivenUp` (raftnode).
