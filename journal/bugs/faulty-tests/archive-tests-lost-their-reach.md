# Two tests of the archive checked less after a fix

**Status:** fixed.

**Found by** a model-run review of changed tests.

**How it showed.** The simulator passed with an archiver that wrote no time in `0-newest`. The test of a base with a job in it passed with a restore that let the job pass the wanted revision.

**Cause.** New refusals, of [a copy](../going-back/recent-copy-of-an-archive.md) and of [a base's own revision](../going-back/base-after-the-revision.md), came before the code that these tests were for.
One test was changed to avoid its refusal, and the other to expect it.

**Fix.** The simulator requires its copy to be refused, takes the original's identity out of `0-newest`, and restores with no target. That must reach the last entry, with the cluster's keys.
A snapshot of the simulated disk was tried first, as it keeps the identity, but a restore reads bases only from a real disk.

**Test.** `TestSeeds` fails with the first of those faults. `TestABaseWithAJobInItIsNotUsedForARevisionWithinTheJob` fails with the second: it asks for the middle of an expiry of two leases.

**Cost.** One more restore, and one refusal, each time that the simulator checks an archive.
