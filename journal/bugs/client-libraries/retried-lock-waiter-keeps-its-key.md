# A waiter that asked again and then gave up kept its key

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** With no fault, 4 or 5 of 100 such keys stayed, and held their locks for nobody.

**Cause.** The deletion depended on the key just ahead, whose own waiter could leave at the same moment.

**Fix.** `withdrawals.try` then looks for another older key.

**Tests.** `TestWaitersThatAskAgainAndGiveUpTogetherLeaveNoKey`.
