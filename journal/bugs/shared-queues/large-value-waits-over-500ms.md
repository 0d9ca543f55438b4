# A read of one large value waited 3 s

**Status:** fixed.

**Found by** a model-run review of the documents' exceptions to the 500 ms limit.

**How it showed.** With the pool spent, a read of one value over 120 KiB was refused only after 3 s. On a disk that was not yet known to be slow, it had no limit.

**Cause.** Such a read goes on as a scan, and left its deadline behind. A transaction that reads single keys had a scan's patience for memory too.

**Fix.** Both wait for memory until the deadline of any small read. The value is read on a goroutine of its own, and given up 100 ms after that deadline.
The refusal is `Unavailable`, which etcd's Go client retries. It does not retry `too many requests`, so that would have failed reads which used to wait and succeed.

**Cost.** A client that does not retry sees a refusal after 300 ms, where it might have had its answer within 3 s. A retry loses its place in the queue for memory.

**A model-run test of the fix** took up what was left: a transaction's large value had no deadline on a disk not yet known to be slow, since nothing asked whether so large a record was in memory.
Now `View.Resident` reads it in parts that never wait, and one that is on the disk goes the way of any cold read.
`TestATransactionsLargeValueHasADeadlineOnADiskNotKnownToBeSlow` (serve/read) failed without that. It takes the file out of memory, and does not slow the disk.

**Tests.** `TestALargeValueIsAnsweredOrRefusedIn500msWhileMemoryIsShort` (serve/read) failed without the fix. `TestALargeValueIsRefusedIn500msBehindOthersThatWaitForTheDisk` stands in for the disk, which no test here slows.
`TestCrowdThatReadsOneLargeValueIsServedInBoundedMemory` asks again on the new error in place of the old.

A model-run test of the transaction's deadline read pairs of values from 32 KiB to 1.4 MiB while parts of the file were evicted. All 14,153 replies were exact.
