# The recorder reported answers without a credential on a sound cluster

**Status:** fixed.

**Found by** a model-run test of upgrades under TLS.

**How it showed.** `torture record` was given `--user`, and root's certificate from the manual, against replicas with `--client-cert-auth`. All 7 such runs ended with `BROKEN: no answer without a credential`. None of 7 without `--user` did.

**Cause.** It sends some reads and `Status` calls with no token, and took them for anonymous. They went over the connection that showed the certificate, so the replicas rightly answered them as root's.

**Fix.** With `--cert`, it sends no such calls.

**Cost.** That check is also left out where the certificate names no user. The runs that start their own cluster keep it.

**Test.** `TestRecorderTakesItsCertificateForACredential` failed without the fix.

A model-run test of the fix ran that test 10 times on two cores, and found by reading that only the calls with no token are left out.
