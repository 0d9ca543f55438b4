# Observe scanned a prefix for a user who was limited to no reads

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** All 50 such calls were served, while Leader was refused.

**Cause.** The reads of waiting calls did not pass the guard.

**Fix.** Opening an Observe counts as a read. The scans of every waiting call queue behind their user's flood of lists. They count against no rate, so that a waiter keeps its place.

**Tests.** `TestObserveCountsAgainstARateLimit`.
