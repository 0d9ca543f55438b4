# Connections that had gone hid an outage from the automatic hold

**Status:** open in part.

**Found by** two model-run tests of the clients.

**How it showed.** After programs had restarted and left long leases behind, an outage began no hold. Nor did that of 200 Node clients, each of which spread a short lease and two long ones over three connections.

**Cause.** A connection counted as a live machine until its lease was due.

**Fix.** Each replica remembers the connections that kept a keep-alive stream open and have ended it (`lease/attendance.go`). If the quiet connections could decide a hold, the leader asks all replicas, and leaves those out.
Go's client reopens a broken stream without renewing. So each open stream that has yet to renew stands for one of them.

**Left.** A connection that went dark, or whose replica has restarted or is silent, still counts. So do the spare connections of live Node clients, when only part of their fleet is out.
For a program that renews with a new stream each time, no fix is possible: until its lease is due, it sends the same whether it lives or not.

**Cost.** Two or three locks for each stream, up to about 2 MB on a replica, and a new peer call. While the quiet connections could decide, a silent replica delays expiries by up to 1.5 s.

**Tests.** `TestAFleetIsHeldThoughItsFormerProgramsLeftLongLeases`, `TestAThirdOfAFleetExpiresThoughTheRestHaveReconnectedAndAreNotDue`. `TestAFleetThatHasAbandonedLongLeasesIsHeld`, in which no replica reports, is expected to fail.
