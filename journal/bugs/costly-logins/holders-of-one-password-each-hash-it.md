# Holders of one password each had it hashed, and lost leases in an upgrade

**Status:** fixed.

**Found by** a model-run test of [an upgrade under a fleet](fleet-queues-at-first-restart-after-upgrade.md).

**How it showed.** 600 Go clients of three users each held a lease of 5 s. A rolling upgrade from the second release lost 54 leases, though three hashes at each replica would have done.

**Cause.** Logins that bring different tokens do not take turns. Those that reached a replica before its first hash had ended all queued, and none looked again whether its password was known by then.

**Fix.** A login looks again when it gets its slot. The same upgrade then lost no lease, in one run.

**Cost.** None measured. A wrong password still costs the full time.

**Test.** `TestHolderThatQueuedNeedsNoHashOnceItsPasswordIsKnown` (token) failed without the fix.

A model-run test of the fix changed passwords 57 times under 60 clients, with kills, pauses and an upgrade. None of 752 old passwords, 745 of another user or 2,303 old tokens got in, beside 59,342 right logins.
