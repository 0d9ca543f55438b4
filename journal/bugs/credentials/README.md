# Certificates and credentials

**What these bugs share.** Certificates, chains and revocation lists have more valid forms than the code expected, and what it did not understand it often passed over. Two entries are about credentials that were kept where they were not needed.

**What answers them today.** No one mechanism answers these. Each form is now read or refused, and the peer port has [its own rule for issuers](retired-client-authority-opens-peer-port.md). See [security](../../../docs/operate/security.md).

| Entry | About | Status |
|---|---|---|
| [binary-list-after-pem-skipped](binary-list-after-pem-skipped.md) | A revocation list in DER form after one in PEM was skipped | fixed |
| [connections-keep-old-revocation-lists](connections-keep-old-revocation-lists.md) | Open connections kept every replaced revocation list in memory | fixed |
| [cut-chain-replaces-a-good-one](cut-chain-replaces-a-good-one.md) | A chain that was cut short replaced the good one | fixed |
| [empty-transaction-needs-no-login](empty-transaction-needs-no-login.md) | A transaction that named no key needed no login | fixed |
| [expired-server-certificate](expired-server-certificate.md) | `serve --check` passed an expired certificate | fixed |
| [indirect-revocation-list-ignored](indirect-revocation-list-ignored.md) | An indirect revocation list revoked nothing | fixed |
| [issuer-under-both-roots-opens-peer-port](issuer-under-both-roots-opens-peer-port.md) | An issuer that both roots had signed made its clients peers | fixed |
| [large-revocation-list-is-late](large-revocation-list-is-late.md) | A revocation in a large list took over 2 s | fixed |
| [live-tokens-in-the-log](live-tokens-in-the-log.md) | Every data directory held root's token | fixed |
| [retired-client-authority-opens-peer-port](retired-client-authority-opens-peer-port.md) | Dropping a clients' authority made its certificates peers' | fixed |
| [revocation-list-spells-its-issuer-otherwise](revocation-list-spells-its-issuer-otherwise.md) | A revoked certificate got in if the list spelled its issuer otherwise | fixed |
| [tls-settings-with-no-effect-pass](tls-settings-with-no-effect-pass.md) | TLS versions and suites with no effect passed the check | fixed |
| [token-in-use-ends-at-a-replica-with-a-longer-ttl](token-in-use-ends-at-a-replica-with-a-longer-ttl.md) | A token in use ended at a replica with a longer TTL | fixed |
| [usage-page-ignores-gateway-settings](usage-page-ignores-gateway-settings.md) | The usage page ignored the gateway's settings | fixed |
| [version-1-revocation-list-refused](version-1-revocation-list-refused.md) | A revocation list of version 1 was not loaded | fixed |
| [auth-enable-stops-a-read-replica](auth-enable-stops-a-read-replica.md) | `auth enable` did not ask read replicas, and an exposed one stopped | fixed |
| [revocation-on-a-starved-replica](revocation-on-a-starved-replica.md) | A revocation in a huge list is late on a starved replica | fixed |
| [backup-and-token-allow-fast-guesses](backup-and-token-allow-fast-guesses.md) | A backup and a token allowed fast guesses at a password | fixed from version 5 |
| [expired-certificate-keeps-its-connection](expired-certificate-keeps-its-connection.md) | An expired certificate went on working on its open connection | fixed |
| [old-tokens-outlive-the-fix](old-tokens-outlive-the-fix.md) | Tokens of releases 3 and 4 still allowed fast guesses | fixed |
| [renewed-certificate-cancels-a-quiet-watch](renewed-certificate-cancels-a-quiet-watch.md) | A client that had renewed its certificate lost its quiet watches, and writes in flight | fixed |
| [renewed-jwt-cancels-a-quiet-watch](renewed-jwt-cancels-a-quiet-watch.md) | The end of a JWT cancelled a current, quiet watch as compacted | fixed |
| [odd-key-in-a-jwk-set-keeps-a-removed-key](odd-key-in-a-jwk-set-keeps-a-removed-key.md) | One key of an unknown type in a JWK set kept a removed key valid | fixed |
| [comment-in-a-pem-file-keeps-a-removed-key](comment-in-a-pem-file-keeps-a-removed-key.md) | A comment at the end of a PEM file kept a removed JWT key valid | fixed |
| [no-replica-restarts-after-the-last-jwt-key-is-removed](no-replica-restarts-after-the-last-jwt-key-is-removed.md) | Once the last key for JWTs was removed, no replica could start | fixed |
| [byte-order-mark-breaks-key-files](byte-order-mark-breaks-key-files.md) | A byte-order mark broke the files of keys, certificates and revocations | fixed |
| [block-with-a-line-end-blocks-nobody](block-with-a-line-end-blocks-nobody.md) | A block from a CRLF list succeeded, and blocked nobody | fixed |
| [peer-tls-without-a-ca-is-open-in-silence](peer-tls-without-a-ca-is-open-in-silence.md) | A peer port with TLS and no CA gave the store to anyone, with no warning | fixed |
| [expiring-authority-raises-no-alert](expiring-authority-raises-no-alert.md) | A CA that was about to expire raised no alert | fixed |
| [blocked-machine-writes-under-its-common-name](blocked-machine-writes-under-its-common-name.md) | A blocked machine wrote under its common name, at a replica that did not read URIs | fixed |
| [renewed-peer-certificates-depose-the-leader](renewed-peer-certificates-depose-the-leader.md) | Peer certificates that were renewed in time still cost elections | fixed |
| [waiting-lock-fails-though-the-certificate-was-renewed](waiting-lock-fails-though-the-certificate-was-renewed.md) | A waiting Lock call fails though the certificate was renewed in time | open |
| [watch-from-before-version-7-outlives-a-blocked-uri](watch-from-before-version-7-outlives-a-blocked-uri.md) | A watch from before cluster version 7 outlived the block of its URI | fixed |
| [pem-key-of-another-kind-is-dropped-in-silence](pem-key-of-another-kind-is-dropped-in-silence.md) | A PEM block of another kind among the keys for JWTs was dropped in silence | fixed |
