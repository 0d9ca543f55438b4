# A reverted first voter served alone until a peer called

**Status:** fixed.

**Found by** a model-run test of the disks' vetting.

**How it showed.** A volume was reverted to when it was the only voter. For some 20 ms it gave stale linearizable reads, and acknowledged writes that were gone once it had healed.

**Cause.** With no other voter listed, the vetting ended at once. The node elected itself after 10 ms, and its peers dial every 50 ms.

**Fix.** A sole voter first applies the changes of members in its log, then listens as long as a founder does, and then greets
[those who may know better](replaced-first-voter-serves-for-good.md).

A second gap came from reading. A sole voter that ran out of its peers' reach syncs alone, so its counter can pass the one that they remember. It would then have
told them that they were removed. A greeting now also names the run that the counter was heard from, so the disk compares it with what it started with.
That holds until its next restart, [after which its record of runs does](reverted-first-voter-outgrows-its-peers.md).

**Cost.** A sole voter's restart takes 0.5 s longer with a peer URL on loopback, and 2 s otherwise. A first start listened already.

**Tests.** `TestRevertedFirstVoterAsksBeforeItServes` (lab/scenarios); `TestADiskThatStartedWithLessThanAPeerHadHeardIsDoubted` (join).
