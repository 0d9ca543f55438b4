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

**Tests.** `TestARevocationLeavesMostOfItsTimeForReadingTheList` failed without the first fix. `TestRevocationInAHugeListStopsCallsInTimeOnAStarvedReplica`, `TestConnectionsAreHeldUntilALateListHasClosedTheRevoked`,
`TestAHeldCallIsTakenUpOnlyIfItsConnectionIsKept`, `TestAHeldStreamIsSentNothing` and `TestPeersAreNotHeardWhileARevocationListIsLate` failed without the second.
