# A renewed lease of 3 s ended while writes stalled

**Status:** fixed.

**Found by** a full run of CI, at 12ba403c. A model-run search for its cause found a second fault, in the server.

**How it showed.** `TestNobodySeesHalfOfAJob` renews a lease of 3 s at the leader while it attaches 500,000 keys. Writes stalled for 3.2 s, and later for 3.4 s. Those behind the second stall got `requested lease not found`, so the set-up never ended.

**Cause in the test.** Its holder stopped renewing once an answer had taken a TTL, and the test never came to report that. With every voter's syncs stalled for 3.4 s, the answer came after 3.2 s, with a TTL of 3.
The holder gave up, and the lease ended 5 s after the stall. f7ed10af did the same. No answer can come sooner, since it needs a commit, and none is promised unless a TTL is over three syncs.
A holder that went on kept its lease in all 36 runs, with stalls of 3.4, 9 and 26 s at the leader, both followers, two voters or all.
That fits the failed run, whose log is gone. That its stalls were the shared disk's is still a guess.

**Cause in the server.** Only late keep-alives slowed the leases' clock, each for 3 s. A holder that renews its leases in turn sends nothing while it waits, so the clock soon ran at full speed. A stall of 9 s ended its other lease of 3 s.

**Fix.** Leases age at a tenth while every majority waits for a sync, and syncs take 500 ms or more (`leasing/lateness.go`).
When an answer is 500 ms late, `renewUntil` now times a sync of its own on the same disk, and discounts it if it takes a third of the TTL. A stall of the servers alone still fails the test, which now says why.
Both were tried, with a pipe in place of the holder's file for the shared stall.

**Wrong guess.** The two changes to keep-alives just before 12ba403c had no part in what was reproduced.

**Cost.** On such disks, an abandoned lease can last ten times its TTL even if nobody renews any. The clock never stops, so a lease with no keep-alive in the log still ends in a stall of about ten TTLs.

**Test.** `TestStallOfEveryDiskEndsNoLeaseThatIsRenewedInTurn`.
