# A busy read replica kept an upstream that was cut off

**Status:** fixed.

**Found by** a model-run test of [the fix for a silent upstream](busy-read-replica-keeps-a-silent-upstream.md).

**How it showed.** Its upstream lost the other voters while it applied a long command. It answered no linearizable read until the command ended, 2.7 to 5.9 s later.

**Cause.** The upstream still answered pings, and the beat that said it was unfit lay unread in the feed.

**Fix.** While the replica pings, it also asks for the upstream's present beat (`CallBeat`), and reviews that in place of the feed's old ones.
If the upstream is unfit and a fit replica declines to feed it, it leaves anyway and passes requests through that one. Reads stopped for 0.43 to 0.47 s in ten runs.

**A first try** only looked for another feed. Reads then stopped for up to 1.8 s when the other follower was still in the command, since the leader is spared for 2 s.

**Cost.** A new call between replicas, five times a second while the applier is behind. An upstream of an earlier release refuses it, and is kept as before.

**Test.** `TestReadReplicaInsideALongCommandLeavesAnUpstreamThatIsCutOff` (lab/scenarios) failed in both runs without the fix.

A model-run test of the fix cut followers off at random for 70 s, between and during long commands. The read replica moved 12 times, needed no second file, and went at most 0.45 s without an answer. It also kept up with voters of the first release.
