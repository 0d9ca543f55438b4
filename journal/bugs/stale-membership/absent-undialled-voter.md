# A voter that missed healings, and cannot be dialled, does not link to the new disks

**Status:** fixed.

**Found by** a model-run test of the core, with changes of members while a voter was away and links that open only one way.

**How it showed.** One of five voters was down while two others lost their disks and healed. All were killed. It returned with those two, which could not dial it,
and the three elected nobody. They resume if it can be dialled, and once a voter that it knows returns.

**Cause.** It dials the two addresses for the old IDs, and is refused. Its inquiry does get the newer membership there, but `inquire` (`join/vetting.go`)
opens links only to the members of a roster that it has applied itself. No link comes in to introduce the others.

**Fix.** A link that finds another ID at its address asks that replica for its membership (`join/newcomers.go`). If that is a later one of the same cluster, and lists the asker,
links are opened to the members that are new in it. They count as sightings, so verdicts still go by the applied membership, and replaying an older change does not close them.
The first idea was to pass the newer roster from `inquire` to `link`. That runs only at a start, and would have left out a voter that was cut off and kept running.

**Cost.** One more call at each dial of an address that has changed hands.

**Test.** `TestVoterThatMissedTwoHealingsAndCannotBeDialledResumesWithThem` (lab/scenarios) failed without the fix.

A model-run test of the fix reverted a voter beside new voters and beside a learner, and its disk was not believed. The test above passed 10 of 10 runs on two cores.

Another tried 11 cases, and all resumed and stopped dialling former members: a voter that was cut off and kept running, TLS, a trimmed log, two healings at each address, and newcomers since moved or removed.
Healed disks of the second release resumed too. Those of the first did not take in a voter that they could not dial. A forked newcomer had the same effect as when it can dial the voter.
The test also found [silent-peer-url.md](../inferred-identity/silent-peer-url.md).
