# A peer's restart in a long write made the leader hand over

**Status:** fixed.

**Found by** a model-run test of the clients, which saw it twice.

**How it showed.** In a long write, the leader called its applier stalled and handed over just after a peer restarted.

**Cause.** A stall is measured against the quickest voter. The restarted peer had only just begun the same entry, so its pace looked quick.

**Fix.** A voter that has applied no more than this one counts as no quicker at the running entry.

**Cost.** None measured. A hung applier still shows, since its peers get past the entry.

**Test.** `TestAPeerThatRestartsInALongWriteIsNoQuicker` (health) failed without the fix.

A model-run test of the fix, on real processes, restarted both followers in turn in one long write. The leader kept its office, in the one run.
