# Watch streams kept their callers' ranges outside the budget

**Status:** fixed.

**Found by** a model's reading of release 6. A test then showed it: 50 streams, each opened after one more grant to a role of 1 MiB, held 124 MiB.

**Cause.** A stream kept its caller's permissions as they were last checked, with every range of every role. The caches drop an outdated role, but a grant has no stream checked again, so each stream kept the copy that it had begun with.

**Fix.** A stream keeps only the caller's name and roles (`auth.Summary`). It never used the rest, since each check looks the caller up again.

**Cost.** 32 bytes more for each stream.

**Test.** `TestStreamsKeepNoCopyOfTheRangesThatTheirCallersMayRead`.
