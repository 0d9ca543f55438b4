# A write was refused a second after a new leader had appeared

**Status:** fixed.

**Found by** CI, in which `TestWriteOutlastsALeaderThatGetsNoLargePackets` failed once. The lead had passed on after 2.4 s, and the put ended in `no leader` after 3.6 s.

**Cause,** by the logs and by reading. A request searches for a leader for three election timeouts, and starts anew if the route changes during a try. A change in the pause between two tries was missed.
That is likely in a hand-over, when each try is refused at once. The next try then went to a relay, which was the blocked voter, and used up the rest of the time.

The first try counted as part of the search too, with the wait for its fate. That left a hand-over about 0.3 s to spare, and a write whose fate took 3 s to find was never sent again.

**Fix.** A leader of a newer term starts the search anew, so it is tried first. The limit runs from the end of the first try.

**Not chosen:** leaving out every lost try. Where no link takes large packets, a write would then end in a time-out, and not in a definite refusal.

**Cost.** A refusal comes later by the length of the first try.

**Tests.** `TestALeaderThatAppearsBetweenTwoTriesIsTriedFirst` and `TestAWriteIsSentAgainHoweverLongItsFirstTryWasInDoubt`. The test that failed is unchanged.
