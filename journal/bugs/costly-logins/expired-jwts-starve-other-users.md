# Machines that retried with expired JWTs took all the processors

**Status:** fixed.

**Found by** a model-run test on release 6. Beside 8,000 machines with expired ES384 JWTs, on two cores, other users lost up to 18 leases of 20.

**Cause.** The signature was checked before the expiry, and nothing bounded those checks.

**Fix.** The claims are checked first. Signatures are checked in turns, on at most half of the processors, and give way to requests as handshakes do. A call that ends while it waits leaves no verdict.

**Cost.** A JWT's first check waits behind others, forged ones included. A JWT that has passed is remembered as before, and that path is unchanged.

**Test:** `TestSignaturesAreCheckedInTurnsAndOnlyForLiveClaims`.
