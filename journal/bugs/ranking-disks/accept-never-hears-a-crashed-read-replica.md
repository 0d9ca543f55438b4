# Accepted voters never heard a read replica that had crashed

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** A read replica was killed between two flushes. The accepted voters said that they had not heard it, though it ran, and advised giving it up, which lost its writes.

**Cause.** It answered only once its log was applied, and it applies nothing without an upstream.

**Fix.** Its claim covers its log, all of which is committed, and waits for nothing. Applying the log at every start was the other way, but would change each ordinary restart for the sake of a recovery.

**Cost.** None. The message gives the file's revision and the number of further entries.

**Tests.** `TestFoundersHearAReadReplicaThatCrashed` (lab/scenarios).
