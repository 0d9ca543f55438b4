# A replica that was only waiting took itself for cut off

**Status:** fixed.

**Found by** a model-run test of the fix for [short leases behind a cut-off endpoint](short-lease-lost-behind-cut-off-endpoint.md), which caused it. No release has it.

**How it showed.** Twelve Go clients renewed leases at one replica. It ended their streams, where the build before that fix did not, and clients with passwords lost leases while they logged in again.

| Fault | Cause | Leases lost before that fix, with it, and now |
|---|---|---|
| One of three voters is down, and writes of 1.4 MB cross a link of 1 MB/s | Only whole messages counted as hearing the leader | 0, 11, 0 |
| An election of over 1 s | Voters report only once a second while nothing changes, and three heartbeats without a report counted as silence | None, but 11 or 12 keep-alives were refused in each run |
| The other two voters pause for 1.2 to 1.4 s | The verdict outlasted their return by up to a heartbeat, so a client that had just logged in was sent away for a second | 0, up to 2, 0 |
| The upstream of a read replica pauses, at round trips of 240 ms | A search for the next takes three round trips, and none was allowed | Up to 2, up to 12, up to 1 |

**Fix.** A voter asks its links before it believes the verdict. Bytes that are arriving or unread count as hearing a peer, and so does a last report that the peer has no leader either.
A read replica allows four times its distance for a search. In the last row that was measured with six times.

**Cost.** A distant read replica that is really cut off says so later, and so does a voter that is cut off during an election. The distance takes some seconds to follow a path that has grown longer:
10 s after such a change, the last row still lost 11 and 12 leases in two runs.

**Tests.** Both cases of `TestReplicaThatIsOnlyWaitingKeepsItsKeepAliveStreams` failed without the fix, and `TestDistantReplicaIsNotCutOffWhileItMoves` has the read replica's rule. The third row is a race, and has no test of its own.

A model-run test of the fix had twelve clients with passwords go through cuts of 0.8 to 1.8 s, a paused majority and a paused leader. With 24 busy loops on the cluster's three cores it also tried
no fault, a paused or killed leader, slow links and real cuts. None of those lost a lease, in one run each. It confirmed the loss after a path has grown, which is [now fixed](longer-path-passes-for-a-cut.md).
It did not try a blank member that has no list of members.
