# Idle gateway watches cost another client its lease, and idle observers had lists refused

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** Beside 4,500 gateway watches with no credential, every gateway keep-alive got 429. Beside 18,381 observers, lists and large reads were refused.

**Cause.** Calls that last for ever were charged to the pool of requests and replies, and all gateway calls shared one account there.

**Fix.** Watches, observers and waiters are charged to the watchers' pool. In the gateway, keep-alives and logins each have an account of their own.

**Failed try.** With only the larger pool as their limit, gateway watches could take half of a small process, and `TestGatewayKeepsToTheMemoryBudget` failed. Each kind of call is now held to 4,000.

**Cost.** Such calls now take room from watchers.

**Tests.** `TestIdleGatewayWatchesLeaveRoomForKeepAlives` and `TestIdleObserversLeaveRoomForLargeReads`.
