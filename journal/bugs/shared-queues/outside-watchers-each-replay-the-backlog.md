# Watchers outside a partial replica's prefixes each fetched the whole backlog

**Status:** fixed.

**Found by** a model-run test of the limits, in which such watchers took over 110 s to catch up. That run left no script, so the cause below is from reading, and may not be its only one.

**Cause.** The cohorts had one request each in turn. So none gained on another, and each fetched all the rest of the history, with the events of every watcher. The work grew with the square of the backlog.

**Fix.** Every second request is for the hindmost cohort, which gathers the others, as passes over the file already do. A backlog of 24 excerpts with 12 cohorts took 156 requests, and takes 46.

**Test.** `TestOutsideWatchersThatAreSpreadOverABacklogAreGathered`.

**Cost.** While several cohorts are behind, a current watcher waits up to twice as many requests for its turn.
