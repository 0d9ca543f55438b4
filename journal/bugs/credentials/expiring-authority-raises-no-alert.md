# A CA that was about to expire raised no alert

**Status:** fixed.

**Found by** a model-run test of the alerts on release 6. With two days left on the CA, the metric said a year.

**Cause.** `Store.Expiry` looked only at the replica's own certificates.

**Fix.** It follows their chains, and also counts the last of the trusted authorities. The first of those would alert for good on a replaced CA that stays in the file.

**Test:** `TestTheExpiryCountsIssuersAndAuthorities`.
