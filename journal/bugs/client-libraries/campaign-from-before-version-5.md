# A Campaign call from before version 5 gave two leaders after it

**Status:** fixed.

**Found by** a model-run test of earlier fixes to locks.

**How it showed.** A call began to wait during an upgrade. After the version had risen, Go's Election took its key over, and the call's end deleted that key.

**Cause.** Such a call has no ID, so it withdraws with the old transaction. At version 5 a takeover left no trace that this could see.

**Fix.** The state marks a key that is taken over while it has no list, and refuses that transaction on it. That also covers one which was sent before the rise.

**Cost.** About 30 bytes for each such key, until it is written or deleted.

**Test.** `TestACampaignFromBeforeVersion5LeavesTheKeyOfAWaitingGoElection`.
