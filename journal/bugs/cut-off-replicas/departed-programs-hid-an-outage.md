# Connections that had gone hid an outage from the automatic hold

**Status:** fixed.

**Found by** two model-run tests of the clients.

**How it showed.** After programs had restarted and left long leases behind, an outage began no hold. Nor did that of 200 Node clients, each of which spread a short lease and two long ones over three connections.

**Cause.** A connection counted as a live machine until its lease was due.

**The first fix** had each replica remember the connections that had ended a keep-alive stream, and left those out. It missed any that went dark, whose replica had restarted, or that renewed one call at a time.

**Fix.** The burden of proof is reversed. If the quiet connections could decide a hold, every replica pings those that have a keep-alive stream, and only those that answer within 400 ms count (`lease/attendance.go`).
Go's client reopens a broken stream without renewing, so each stream that has yet to renew stands for one of them.
A connection is quiet once it has been unheard for the median patience of the silent ones. With the least, one very short lease would put a whole live fleet in doubt.

Counting no quiet connection at all would have been simpler. But the death of a third of a fleet [would start a hold again](third-of-a-fleet-started-a-hold.md), if the rest had long leases.

**Cost.** A live program that renews a long lease with a new stream each time looks dead, so a hold can begin that was not needed. So do the clients of a replica of release 5, or of one that is silent.
While the quiet connections could decide, every such connection is pinged about every 2 s. That was not timed at a fleet's size.

**Tests.** `TestAFleetThatHasAbandonedLongLeasesIsHeld`, `TestAFleetThatHasGoneDarkWithLongLeasesIsHeld`, `TestAFleetIsHeldThoughItsFormerProgramsLeftLongLeases`, `TestAThirdOfAFleetExpiresThoughTheRestHaveReconnectedAndAreNotDue`.
