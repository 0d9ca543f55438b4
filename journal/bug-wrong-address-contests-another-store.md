# A wrong address in one store stops another

**Found by** a model-run test of the fix for [founders that were all wiped](bug-wiped-founders-found-again.md), which caused it. **It is open.**

**How it shows.** Two stores share member names and the default token. A stopped member of one is given its namesake's address in the other. That other store then refuses clients until it is restarted. Its data is whole.

**Cause.** One founder with a member's name and address is enough for a contest.

**Weighed, and not built.** No contest from a cluster that has a leader, or none where the other founders have members' names at other addresses. Each would let an empty cluster go on answering beside
a healthy one whose founders were replaced, which is worse. For that reason the fix stays. Not contesting an address that was updated and never reached is untried.

**Test.** `TestWrongAddressInAnotherStoreStopsNoCluster` is expected to fail.
