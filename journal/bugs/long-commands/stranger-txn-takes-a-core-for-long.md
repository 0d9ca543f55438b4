# One transaction with no login kept a core busy for over half a minute

**Status:** fixed.

**Found by** a model-run test of single requests and settings.

**How it showed.** 160,000 deletions in descending order, or as many puts under 4,000 levels of nesting, each took 36 s or more before the caller was refused.

**Cause.** The check for duplicate keys put each deletion at the front of a slice, and copied every put at each level.

**Fix.** It walks the transaction once, and counts the writes that cover each key in a `coverage`. A transaction's smaller branch is taken out while the larger is checked, so no operation is moved more than log n times. The order of errors stays etcd's.

**Test.** `TestCheckForDuplicateKeysCostsAlikeInAnyOrderAndAtAnyDepth` failed without the fix, by factors of 100 and 200. `TestDuplicateKeysAreThoseThatBruteForceFinds` passes before and after, so the verdicts are the same. The two requests of the script now take 0.2 and 0.4 s.

**Turned down.** Merging the smaller footprint into the larger, which needs ordered sets of both puts and deletions. Bounding the depth, which would refuse what etcd takes.
