# A leader that got no large packets kept the lead

**Status:** fixed.

**Found by** a model-run test of network faults. Packets of over 1,200 bytes were dropped on the way to the leader. Every put of 4 kB through a follower failed for 30 s, and `/readyz` passed everywhere.

**Cause.** Raft sends a leader only small messages, so it kept its majority. Nobody told it of the calls that never came.

**Fix.** A follower tests its way to the leader with a ping of 10 KiB on a new connection: when a connection for calls has failed, when a peer's test has, and otherwise every 10 s, for the sake of read replicas.
It reports a failure only if the leader is quick on its open link, and another voter passes the test. The leader hands over once most voters report that. The first put now succeeds.

| Not chosen | Against it |
|---|---|
| Report each lost call, with no test | A slow leader loses calls too, and where no link takes large packets the lead would go round for ever |
| Pad a message on the raft link | It would stop that link, and with it the small writes that still pass |

**Cost.** Eight bytes in a report, and one connection from each follower every 10 s. Every release answers the ping, but a hand-over takes this build on the leader and on most voters.
If only read replicas have large writes, and send them straight to the leader, those can fail for the 10 s until the next test.

**Tests.** `TestWriteOutlastsALeaderThatGetsNoLargePackets`, `TestIdleLeaderThatGetsNoLargePacketsHandsOver` and `TestLeaderStaysIfNoVoterGetsLargePackets`.
