# Costly logins

**What these bugs share.** A login costs a bcrypt hash, and etcd's Go client logs in before each stream. A fleet that reconnected queued for longer than its leases lasted.

**What answers them today.** A token [proves its password](leases-end-while-logins-queue.md), so a repeated login needs no hash. Leases [do not expire while holders of older tokens queue](../../decisions/writes/proposing-steps.md#logins-that-queue).

| Entry | About | Status |
|---|---|---|
| [fleet-queues-at-first-restart-after-upgrade](fleet-queues-at-first-restart-after-upgrade.md) | A fleet with passwords queued for bcrypt at the first restart after an upgrade | fixed |
| [holders-of-one-password-each-hash-it](holders-of-one-password-each-hash-it.md) | Holders of one password each had it hashed, and lost leases in an upgrade | fixed |
| [leases-end-while-logins-queue](leases-end-while-logins-queue.md) | Leases ended while their holders queued to log in | fixed |
| [logins-pass-one-at-a-time-at-a-lagging-replica](logins-pass-one-at-a-time-at-a-lagging-replica.md) | A lagging replica took logins one at a time, and renewed leases ended | fixed |
| [wrong-passwords-lock-out-valid-clients](wrong-passwords-lock-out-valid-clients.md) | Wrong passwords kept other users from logging in | fixed |
| [old-login-passes-for-a-lookup](old-login-passes-for-a-lookup.md) | A lagging replica of 9055fe2 answered every login with an empty token | fixed |
| [waiting-logins-get-reads-refused](waiting-logins-get-reads-refused.md) | Waiting logins got other clients' reads refused | fixed |
| [expired-jwts-starve-other-users](expired-jwts-starve-other-users.md) | Machines that retried with expired JWTs took all the processors | fixed |
| [one-users-tokens-fill-the-reserve](one-users-tokens-fill-the-reserve.md) | One user's 256 live tokens filled the reserve for logins | fixed |
