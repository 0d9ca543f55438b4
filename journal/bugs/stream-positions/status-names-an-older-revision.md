# Status names a revision below one that the replica has shown

**Status:** not a bug.

**Found by** a model-run test of the promises, once.

**How it showed.** A replica that was fetching a file passed a write on, and then gave its own file's revision in the header of `Status`.

**Cause.** `Status` is no read of the store. It describes the replica's file: its revision and its applied index are of one state, which is how operators and the checker see a swap and compare replicas.

**A failed try.** With the high-water mark in the header, all 12 cases of `TestADifferenceSurvivesInterruption` failed the check that an applied index names one state. The index cannot follow the mark, or a replica would claim entries that it lacks.
So the reply stays as it is. It lists the error that the replica is behind while that fetches a file or has yet to catch up, and the manual now says whose revision it is.
