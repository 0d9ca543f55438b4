# A small request that decoded to many messages escaped the budget

**Status:** fixed.

**Found by** a model-run reading of the code, and then shown in a unit test, not on processes.

**How it showed.** A request of 4 KiB with 2,038 messages in it was charged nothing. Up to 24,000 writes can wait behind a job.

**Cause.** Whether to weigh a request went by its encoded size.

**Fix.** A request is charged if it decodes to over 16 KiB, whatever its size.

**Cost.** Requests of 170 bytes to 4 KiB are walked once more, unless they take the paths for simple reads and writes. Not timed by itself.

**Test.** `TestASmallRequestThatDecodesToManyMessagesIsCharged` (rpc).
