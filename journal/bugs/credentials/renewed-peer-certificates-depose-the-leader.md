# Peer certificates that were renewed in time still cost elections

**Status:** fixed.

**Found by** a model-run test of short-lived certificates, after a report in SPIRE's tracker.

**How it showed.** Peer certificates lasted 6 s and were renewed every second. In 10 of 14 runs of a minute the followers elected another leader, and writes stalled for up to 2 s.

**Cause.** A connection kept the certificate of its handshake, and was closed when that expired. All links had been made together, so all closed together, and voters take that for the leader's death.

**Fix.** When half of a certificate's remaining time is left, or five minutes, the dialler opens a short connection beside the old one, and names that by its TLS channel binding. Both ends then judge the old connection by the new certificates (`peer/renewal.go`).
So links, calls, feeds and snapshot transfers all go on, and none has code for it. A try that fails or finds no new certificate is repeated nearer to the expiry.

**Not chosen.** Dialling a new link before closing the old one would need code in each service, and cannot move a transfer. To every release, a second raft link while the first still answers shows a cloned machine, whose disk is then quarantined.

**Cost.** A new service on the peer port. Release 6 refuses it, with a line in its log, and its connections end at the expiry as before. Each connection takes one more handshake for each certificate.
Once a connection has moved to a new certificate, revoking only the old one no longer closes it.

**Tests.** `TestAConnectionLastsWhileEitherEndRenewsItsCertificateAndNoLonger` and `TestAConnectionEndsWhenItsRenewedCertificateIsRevoked` failed without the fix.
