# `accept` skips a member whose address a survivor has taken

**Status:** fixed.

**Found by** a model-run test of [the fix to `--wait-for`](wait-for-takes-any-founder.md).

**How it showed.** On real processes, n2 had a write that n3 lacked. n3 was accepted with `--give-up n1`, and started alone at n2's peer URL. The cluster started without the write. At an unused address, n3 waited for n2.

**Cause.** `leftOut` excuses a listed member if any founder has its peer URL. An empty replacement there stands for a lost disk, but another member's disk says nothing of it.

**Fix.** In [the roll call](../../decisions/membership/waiting-for-absentees.md), a founder stands for one member: the one whose disk it has, or if it is empty, the one whose place it takes.

**Cost.** A survivor that takes another member's name must give that member up, unless an accepted directory takes its own place.

**Tests.** `TestSurvivorAtAnotherMembersAddressWaitsForThatMember` (join) and `TestEachDirectoryStandsForOneReplica` (rollcall).
