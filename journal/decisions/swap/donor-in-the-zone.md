# Waiting for a donor in the zone

**Status:** current.

**Problem.** A voter that returns hears its peers in no fixed order. It took its file from the first fit follower to report, which could be in another zone while one in its own was a moment away.

**Choice.** It waits for one in its zone, for the same six redials that it already gave any follower before it settled for the leader. It does so only if a member other than the leader has greeted it from that zone.
So a voter that is alone in its zone never waits, and one whose neighbour is down waits those redials in vain. To change donors in mid-transfer would lose the bytes so far, and was not built.

The first version (`eadf1a9`) decided this in `raftnode`, from its own table of places. `health.Judge` now has that table and the rule (`LacksHelper`), beside the order of helpers on which it depends.
