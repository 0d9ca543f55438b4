# A scan that began at a peer ignored its replica's own file

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** A scan began during a swap. The swap finished, the replica was cut off, and the scan ended with `no leader` though the new file had its revision.

**Cause.** A scan that had lost its peer went on only after a new read round.

**Fix.** It first tries its own file, if that has reached the scan's index. Its revision is fixed, so no round is needed.

**Cost.** None.

**Test.** `TestScanThatBeganAtAPeerGoesOnFromTheReplicasOwnFile` failed without the fix.

A model-run test of the fix rewrote every key during such a scan, and cut the replica off in eight ways. Six scans ended with the right list. Two, whose revision was compacted and whose cut lasted, got `Unavailable`.
