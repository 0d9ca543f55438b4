# Each clean stop had older Go clients hear the last event twice

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** Debian 12's `etcdctl` 3.4.23 repeated an event at each step of a rolling restart.

**Cause.** A watcher got progress before a move even if its last event had that revision. Clients before 3.4.25 and 3.5.8 resume at a progress revision, and not after it.

**Fix.** Such a watcher gets none. Every client resumes after its last event anyway.

**Cost.** Eight bytes for each watcher.

**Tests.** `TestAStopSendsNoProgressAtTheRevisionOfTheLastEvent`.
