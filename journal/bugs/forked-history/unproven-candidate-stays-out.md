# A rebooted voter that stood as another won stayed out for good

**Status:** fixed.

**Found by** the simulator, in one run of about 200 that reverted all voters.

**How it showed.** Five unproven voters started together. Four elected a leader. The fifth had its links, but followed nobody for the minute that was left.

**Cause,** by reading, as the run did not repeat. A candidate can reach a later term just as another wins, whose followers then ignore it. Raft ends that with an empty answer that deposes the leader. An unproven voter withheld it, like an acknowledgement.

**Fix.** That answer is sent. It acknowledges no entry, and goes only to a member that the voter does not follow.

**Test.** `TestAnUnprovenVoterTellsAnEarlierLeaderOfItsTerm` (raftnode) failed without the fix.
