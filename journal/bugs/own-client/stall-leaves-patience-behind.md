# A brief stall left the client patient for half a minute

**Status:** fixed.

**Found by** a model's reading of [the fix for congestion](storm-of-dials.md), and then its test.

**How it showed.** A client that only renews a lease was cut off from all replicas for 5 s. When its replica went dark 20 s later, the lease ran out.

**Cause.** The late ping, and a dial that hung, both stood as the lag. Only a timed answer ends that, and keep-alives are not timed.

**Fix.** While there is a lag, a late ping and a dial that hung are each followed by one more ping.

**Cost.** Those pings. Following every slow ping with another, and counting no hung dial against the link in use, lost: on the shaped link it left 260 of 600 leases, in one run. This fix left 345 to 347 in three, and one run before it 400.

**Test.** `TestAStallLeavesNoPatienceBehind` failed without the fix.
