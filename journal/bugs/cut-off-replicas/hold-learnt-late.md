# A voter that learnt of a lease hold late had the wrong timers

**Status:** fixed.

**Found by** model-run tests of leases. A voter that lagged by 15 s at a hold's start later ended a lease 14 s early. One that was cut off across a release gave a lease 31 s too many.

**Cause.** Each voter stops and starts its lease clock when it applies the change, and neither made it borrow the leader's timers.

**Fix.** A follower that learns of a hold starts every timer afresh and then borrows, as after a restart. It also borrows after any other change of the hold.

**Test.** `TestAFollowerThatLearnsOfAHoldLateTakesTheLeadersTimers`.

**Cost.** Each follower reads every lease when a hold begins. If the leader fails before the loan, leases have their full TTL after the hold.

**What is left,** by reading: a voter that comes to lead before it has applied the hold keeps its own timers.
