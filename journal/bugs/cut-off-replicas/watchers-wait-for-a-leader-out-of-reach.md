# Watchers waited for a leader that their voter could not reach

**Status:** fixed.

**Found by** the [model-made check of the promises](../../reviews/sixth-release-promises.md), from the delays of events in its records.

**How it showed.** A voter lost only its link to the leader, silently, for 6 s. Its watchers should get their events from a peer within about half a second (watch-4). They often waited 1.2 to 2 s.
If a compaction passed them in that time, they waited for the log until the link was back, or ended as compacted. No event was lost or repeated.

**Cause.** The voter asked the leader for events, and left it only after a second of silence. It came to ask in two ways.

1. Every third request that follows two with no news goes to the leader, in case all other peers have stopped.
2. After 300 ms the voter gives the leader up, and knows of none. The leader's last report then made it a fit follower for up to 2 s, and so a helper.

**Fix.** A voter that goes through a relay gives the leader no turn. While it knows of no leader, the last one is no helper unless there is no other. Forwarded reads use the same helpers.

| Build | Cuts in which an event at that voter was over 1 s late | Longest |
|---|---|---|
| Before, in two runs | 4 of 7, and 4 of 8 | 6.4 s |
| With only the first way closed | 5 of 6 | 1.3 s |
| With only the second | 3 of 8 | 5.3 s |
| With both | 0 of 12 | Under 0.5 s |

Each row is five voters under a few hundred writes a second on four cores. The first three shared those cores with a second cluster, and the last did not, which favours it.
A run of the old build by itself was starved by other work, and is left out.
The first way was a guess from reading, and closing it alone gained nothing. Printing the peer of each slow request showed the second.

**What is left.** A peer that goes silent just as it is asked still costs the watchers that second.

**Tests.** `TestALeaderThatIsOutOfReachIsNotAskedForEvents` and `TestALeaderThatHasGoneSilentIsNoHelperWhileThereIsAnother` each failed without its half of the fix.
