# A revocation in a huge list is late on a starved replica

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md#a-revocation-in-a-huge-list-is-late-on-a-starved-replica).

**Found by** `TestRevocationInAHugeListClosesItsConnectionInTime`, which missed its 2.5 s in two runs of eight on full cores.

**Cause.** Up to 1 s of the promised 2 s went by before the replica looked at the files. Reading 1.5 million entries then takes some tenths of a second of a processor, and several times that on the clock when the cores are full.

**Fix.** The files are looked at every 250 ms. The reading remains: the certificate may be the list's last, and closing every connection first would break the promise that other clients keep theirs.

**Cost.** Three more looks a second, of a few microseconds each, at a replica that checks certificates.

**Tests.** `TestARevocationLeavesMostOfItsTimeForReadingTheList` failed without the fix. `TestRevocationInAHugeListClosesItsConnectionInTimeOnAStarvedReplica` is expected to fail.
