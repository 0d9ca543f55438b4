# After an outage, two seconds of refusals ended a registration

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** In an outage, `Token` failed for 6 s. The registration ended, while the store still had its lease.

**Cause.** It gave up after eight refusals once `HeldUntil` had passed, and an outage makes that pass.

**Fix.** The TTL is counted from the first refusal, and only the store's count.

**Cost, and what lost.** A registration whose renewals are refused ends up to a third of a TTL later.

**Test.** `TestRefusalsAfterAnOutageEndARegistrationOnlyAfterAWholeTTL` failed without the fix.
