# A renewed lease of 3 s once ended while writes stalled

**Status:** open.

**Found by** a full run of CI, at 12ba403c. The same test had passed at ee07c37f.

**How it showed.** `TestNobodySeesHalfOfAJob` renews a lease of 3 s at the leader while it attaches 500,000 keys. Writes stalled for 3.2 s, and later for 3.4 s. Those behind the second stall got `requested lease not found`, so the set-up never ended.

**Cause.** Not known, and not yet reproduced. The stalls may be syncs of the shared disk, though no other test's log shows them. A sync that outlasts the TTL is outside the promise, but leases are meant to age slowly in a stall.
The test does not report whether its stream of keep-alives had failed first, after which it sends no more. Two changes to keep-alives lie between the two commits: their room on slow disks, and commits in parts.

**To do.** Stall every voter's syncs for 3.4 s under that set-up, on both commits and on f7ed10af. The test is unchanged.
