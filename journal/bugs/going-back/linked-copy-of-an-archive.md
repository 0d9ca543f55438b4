# A hard-linked copy of an archive restored with no point

**Status:** fixed.

**Found by** a model-run test of an earlier fix. It lacked a later write.

**Cause.** A copy was told by the identity of its newest file, which a link shares.

**Fix.** Another directory at another path is a copy too. A first try went by the directory's identity alone, and refused the replica's own archive after the crash tests' power cuts.

**Test.** `TestAFreshCopyNeedsAPoint`.

**Cost.** None.
