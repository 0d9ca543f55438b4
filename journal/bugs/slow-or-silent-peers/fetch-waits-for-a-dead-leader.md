# A voter waited 2 s for a file from a leader that had died

**Status:** fixed, for a donor that has sent nothing yet.

**Found by** the simulator's seed 47, once among 61 seeds: writes were back after 2.6 s, where 1 s is allowed. Twenty more runs of that seed passed, so a story of its own had to show it.

**Cause.** One voter of three was behind the trimmed log when the leader died, so the next leader could commit nothing without it. It asked the dead leader for a file.
A member counts as fit until its last report is 2 s old, and a donor gets 2 s to answer. [The earlier fix](fetch-waits-for-a-hung-leader.md) needs the donor to report its own stall.

| Option | Verdict |
|---|---|
| Leave a donor that has missed three heartbeats' reports | No. An idle member reports only once a second |
| A shorter limit for the first byte | No. It would have to grow with distance, TLS and a starved donor |
| Leave a donor whose last report is from before the leader's term | Chosen. A live member reports a new term within 50 ms |

**Fix.** Such a member is not picked, and a fetch from it ends unless part of the file has come. A live follower that reports late may be passed over for the leader, which costs only the leader's bandwidth.

**Not covered.** A donor that dies in the middle of a file still gets its 1.5 s of silence. So does a follower that dies with no election.

**Test.** `TestWritesReturnInASecondThoughTheLeaderDiesAsAVoterNeedsAFile` kills the leader at ten moments. Before the fix, writes took 2.4 s at the second.
