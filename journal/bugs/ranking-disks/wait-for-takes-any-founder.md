# `--wait-for` took any founder at that URL for the replica

**Status:** fixed.

**Found by** a model's reading, and then on real processes by a model-run test of upgrades and recoveries.

**How it showed.** The machine of an unlisted read replica became an empty voter, at the same peer URL. With that URL in `--wait-for`, the cluster started without the read replica's write. The fourth release waited.

**Cause.** To let the flag name an accepted voter, every URL of a founder counted as heard. [The fix for listed read replicas](blank-founder-passes-for-a-read-replica.md) left that out.

**Fix.** A founder counts only with the disk that had that URL, or once it has set a disk aside. The reason for a wait now also names the flag.

A first fix took the disk of any listed member, as a model-run test showed.

**Cost.** A `--wait-for` that lists an empty or moved voter must be corrected.

**Test.** `TestBlankFounderIsNotTheReplicaInWaitFor` (join).
