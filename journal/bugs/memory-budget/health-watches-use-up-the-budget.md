# Idle health watches used up the clients' memory

**Status:** fixed.

**Found by** a model-run test of clients.

**How it showed.** About 260 health watches with long service names, and no login, got root's puts refused. Before streams' requests were charged, they took memory with no bound instead.

**Cause.** A stream's request is charged until it ends, and a health watch never does.

**Fix.** The handler drops the request, and its charge, once it has looked at the name. A limit on the name would have left unknown fields.

**Test.** `TestIdleHealthWatchesHoldNoneOfTheBudget`.
