# A voter passed for healthy before its disk was proven

**Status:** fixed. Both the product and the tests were at fault.

**Found by** a full run of CI. `TestBlankDisksFromOneImageFoundAndHealUnderIDsOfTheirOwn` wiped a voter 120 ms after the first election, and the other two waited for ever.

**Cause.** One of them had restarted before the founding, and so was unproven until it had caught up. The tests' wait for a whole voter asked only whether it votes and reads.
That had been harmless while a cluster went on by itself once the absent voters' disks were empty.

**The product had the same gap.** `/readyz` passed for a rebooted voter that could read through the leader, but did not count in full. A rolling reboot that went on to the next voter would have left no leader.
The gap is usually a few round trips, and lasts as long as that voter cannot reach another.

**Fix.** `/readyz`, `/health` and the read of the key `health` fail until the voter is proven and has written its counter. The checks that need no leader are unchanged, since they only steer clients.
The gauge `swapline_disk_proven` says the same, and the scenarios wait for it.

**Cost.** A rebooted voter that stays cut off from a peer gets no clients from a balancer that goes by `/readyz`, though it could serve them.

**Test.** `TestARebootedVoterIsNotHealthyUntilItsDiskIsProven`.
