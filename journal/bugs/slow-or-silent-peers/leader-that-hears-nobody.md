# A leader that heard nobody cost short leases

**Status:** fixed.

**Found by** a model-run test of network faults. The leader got only bare TCP acknowledgements. Writes stopped for 1.8 to 2.5 s, and 4 to 13 of 30 holders lost leases of 3 s.

**Cause.** Its heartbeats still came, so no follower gave it up. Only raft's `CheckQuorum` ended its lead, and the followers then waited out their own timeouts.

**Fix.** A leader reports how many heartbeats it has sent since it last had a byte from most voters. A voter that is told so for as long as it would bear a silence gives the leader up,
and ignores its raft messages until it hears a majority again. Writes were back after 0.5 s, and no lease was lost in three rounds.

| Not chosen | Against it |
|---|---|
| The leader steps down by itself | It cannot tell its deafness from a pause of its followers, which would then cost an election |
| Followers go by the report's `InTouch` | That does not count bytes which lie unread, so a busy leader would pass for deaf |

**Cost.** Four bytes in a report, which earlier releases ignore. Under a leader of such a release, or with `--election-timeout`, the wait is as before.

**Tests.** `TestLeaderThatHearsNobodyIsGivenUp`, and a case in `TestShortLeaseOutlivesASickFirstEndpoint`. `TestAPauseOfAllFollowersCausesNoElection` guards the other side.
