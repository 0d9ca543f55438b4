# Watchers outside a partial replica's prefixes each held a large revision

**Status:** fixed.

**Found by** a model-run test of watches and partial replicas, on real processes.

**How it shows.** Sixty slow clients replayed a revision of 25 MB, one after another. The replica went from 11 to 1,614 MB, and refused another client's puts and lists.

**Cause.** Each cohort fetched its own excerpt, which was charged without asking for room.

**Fix.** An excerpt that equals one which streams still hold is dropped for that one. Any other needs room. With none, the watchers that would take over 64 KiB of it wait, and the rest get copies.

The shelf's limit of 128 MiB was considered and not used: the pool is not short by then, so clients that had stopped reading would never lose their hold.

**Cost.** Each latecomer still fetches the revision, and one that waited fetches it again.

**Test.** `TestOutsideWatchersThatReplayALargeRevisionShareOneCopy`, `TestLargeOutsideRevisionsWaitForRoomWhileOtherWatchersGoOn`.
