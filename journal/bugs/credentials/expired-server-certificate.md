# `serve --check` passed an expired certificate

**Status:** fixed.

**Found by** a model-run test of faults from public reports.

**How it showed.** The check passed, the replica started in silence, and every connection failed. A client's expired certificate left no line in the log.

**Cause.** Nothing looked at the dates of the replica's own certificates, and a failed handshake was logged only for debugging.

**Fix.** The check fails. A start or a reload warns but goes on, since the other port may work and a new file needs no restart. A refused client certificate is logged, at most every 10 s.

**Cost.** None.

**Tests.** `TestCheckRefusesAnExpiredCertificate` and `TestExpiredCertificatesAreLogged` failed without the fix.
