# `accept` went on without a running voter that no survivor listed

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** A voter was added while the other survivor was down. Both were accepted and started with the settings that they had. The cluster started from the older disk.

**Cause.** A founder went only by the members in its own file, and an accepted member told it nothing.

**Fix.** An accepted member makes a claim to the founders whose list differs from its own. A read replica that has not reached its cluster since it started does so too, accepted or not. A replica that nobody lists and that stays silent is [still missed](accept-ignores-a-read-replica-that-is-ahead.md).

**Cost.** A read replica asks the voters for their standing twice a second (eight times on loopback) from its start until it is current.

**Tests.** `TestAcceptedMemberThatNobodyListsCallsTheFounders` and `TestRunningReadReplicaThatNobodyListsCallsTheFounders` (lab/scenarios).
