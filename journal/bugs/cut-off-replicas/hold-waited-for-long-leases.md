# An automatic hold ran its whole length if many machines had long leases

**Status:** fixed.

**Found by** a model-run test of leases, in which a fifth of the machines renewed every 20 minutes and were never cut off.

**Cause.** The hold ended early only once nine tenths of all machines had renewed during it.

**Fix.** A machine that is not yet due to renew counts as back, up to the number that were not silent when the hold began.

**Test.** `TestAHoldDoesNotWaitForMachinesThatAreNotDue`.
