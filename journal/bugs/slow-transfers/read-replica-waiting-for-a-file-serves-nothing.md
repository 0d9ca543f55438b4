# A read replica that waited for its file served nothing

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** Four read replicas needed a file at once. The two that had to wait answered `no leader` for as long as the others' transfers lasted.

**Cause.** Only a feed gave a read replica its way to the leader, and a busy upstream declines the feed.

**Fix.** While it searches, it passes requests through a current replica that declined, the leader last.

**Cost.** Those replicas answer for the ones that wait. If that one dies, the next search finds out, which in a crowd can be 10 s later.

**Test.** `TestReadReplicaThatWaitsForAFileKeepsAnswering` failed without the fix.
