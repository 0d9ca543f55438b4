# `accept` goes on without writes that a read replica has

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md).

**Found by** a model-run test of the operator's tools. **Fixed for a read replica that is accepted and running.**

**How it showed.** One of three voters was down during a write, and the other two then lost their disks. A read replica had the write. Every directory was accepted and started, as the manual said.
The new cluster lacked the write, and the read replica moved its disk to `kept/` and followed.

**Cause.** Only founders' disks are ranked. A read replica is no founder, and no founder knows its address.

**Fix.** `accept` notes the index at which it leaves a read replica. While that stands there, and finds no trace of its cluster, it tells each accepted disk of that cluster its last entry.
The founders found nothing if the best of their disks lacks it. Their logs give both ways out: restore that file, or stop the read replica and restart them.

**Not chosen.** Letting every read replica object. A few of thousands are likely to be a batch ahead, and the released steps, which accept no read replica, would then wait until all had been stopped.
Making a voter's disk of it would need a name and an address that no founder's settings have.

**Cost.** One field in the identity, and one in two messages. A read replica that is ahead only by entries that change no key holds up the founding too, since leases and users have no revision.

**Left.** A read replica that is not heard while the founders listen. Nothing on their disks names it, so they cannot tell its silence from there being none. The manual starts read replicas first.
Founders have since been given [a list of read replicas](../../decisions/membership/waiting-for-absentees.md), and wait for each.

**Tests.** `TestFoundersDoNotGoOnWithoutTheWritesOfAnAcceptedReadReplica` failed with the founders' check taken out. `TestAcceptedReadReplicaThatIsNotAheadHoldsUpNoFounding` and `TestFileOfAReadReplicaThatIsAheadRestoresItsWrites` hold the ways on.

**A model-run test of the fix** ran 48 recoveries, with one founder or three and one read replica or three, by `accept` and by restore. None was held up unless an accepted read replica was ahead, and both ways out worked in each of the 18 that were.
Disks of both earlier releases behaved alike. It found that the read replica [could stay silent](accepted-read-replica-does-not-call.md), and that a rollback could hide its writes.
