# Leads on leases and long commands

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

| Lead | What was tried | Outcome |
|---|---|---|
| A deposed leader may confirm a renewal that never committed | `TestEntriesThatLostAreNotCommittedDuringASwap` puts one node in that state: raft's commit index is the new file's, and the log still ends in entries that lost. It was not tried on real processes | The forecast and the barrier both paired the two. They now read only up to the log's own commit index |
| Renewals stop if the leader changes during a long command | The leader was killed in one, on real processes, after the other fixes | No lease was lost. [Reads did stop](../bugs/long-commands/reads-stop-on-leader-change-in-long-write.md) before them |
| Leases end behind a cut-off read replica | Eight Go clients of each kind, and a read replica cut off for 15 s. With it as the only endpoint, all lost a lease of 5 s. With a second endpoint, four lost a lease of 3 s, and none one of 5 or 10 s | [Fixed](../bugs/cut-off-replicas/short-lease-lost-behind-cut-off-endpoint.md), except with one endpoint, where no majority hears the holder |
| On a stream that keeps its order, a huge revocation holds up the other leases' answers | A revocation of 100,000 keys. The next lease's answer waited for all of its 0.9 s | [Fixed](../bugs/long-commands/huge-revocation-holds-up-ordered-stream.md) in a third way, except for an expiry. Passing the revoked lease breaks the order. Answering it early says that it is gone while reads, which go on meanwhile, still find it. Each breaks a promise, so neither was built |
| Leases end during a long write at cluster version 1, and reads stop at a read replica two deep | Not tried | `docs/guarantees.md` admits both |
