# A revocation in a huge list is late on a starved replica

**Status:** fixed.

**Found by** `TestRevocationInAHugeListClosesItsConnectionInTime`, which missed its 2.5 s in two runs of eight on full cores.

**Cause.** Up to 1 s of the promised 2 s went by before the replica looked at the files. Reading 1.5 million entries then takes some tenths of a second of a processor, and several times that on the clock when the cores are full.

**Fix.** The files are looked at every 250 ms. The reading remains: the certificate may be the list's last, and closing every connection first would break the promise that other clients keep theirs.

**Cost.** Three more looks a second, of a few microseconds each, at a replica that checks certificates.

**Second fix.** The promise is that a revoked client gets nothing, and that needs no reading. If a changed list has not been read and applied within 1 s, every connection of that port neither reads nor writes until it has (`certs/hold.go`, `rpc/hold.go`).
The revoked ones are closed first, so their waiting calls never start. Peers' connections stop reading in the same way.

- Refusing the calls was not chosen: it fails innocent writes, and does nothing about the events of open watches.
- Holding from the first moment would stall everyone at each ordinary change of the list.

**Its cost.** Innocent clients wait too, past the 500 ms of a read, and a long wait can cost short leases or, on the peer port, an election. A list on a file system that hangs holds the port until it answers.
Each turn of a connection makes two atomic loads, which [did not show in a timing](../surroundings/grpc-and-tcp-rules.md#cost).

**The hold ended renewed leases.** A test on real processes gave a replica a seventh of a core and a list of 1.5 million entries that revoked nobody. The hold took 3.4 s, and a lease of 3 s ended while its keep-alives waited. Release 5 kept it.
Now a hold on the client port counts as a queue of holders (`leasing.Holders`), so no lease expires during it or for 2 s after. That lasts a minute at most, or one replica's hung file system would keep every lease.
Go's client still gives a lease up after a TTL with no answer. To answer it, the hold would have to pick keep-alives out of a connection, and a revoked holder could then keep its lock.
See `TestNoLeaseEndsWhileKeepAlivesWaitForARevocationList`, and the expected failure `TestGoClientKeepsALeaseWhileARevocationListIsLate`.

**Tests.** `TestARevocationLeavesMostOfItsTimeForReadingTheList` failed without the first fix. `TestRevocationInAHugeListStopsCallsInTimeOnAStarvedReplica`, `TestConnectionsAreHeldUntilALateListHasClosedTheRevoked`,
`TestAHeldCallIsTakenUpOnlyIfItsConnectionIsKept`, `TestAHeldStreamIsSentNothing` and `TestPeersAreNotHeardWhileARevocationListIsLate` failed without the second.

**Weighed again,** by reading: hold calls, but answer open keep-alive streams. Until the list is read, the revoked holder looks like any other. So it would renew its lease for as long as the list is late, where the manual promises that it gets nothing after about 2 s. That promise stays, and nothing was built.
