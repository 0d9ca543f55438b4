# A voter that missed healings, and cannot be dialled, does not link to the new disks

**Found by** a model-run test of the core, with changes of members while a voter was away and links that open only one way.

**How it showed.** One of five voters was down while two others lost their disks and healed. All were killed. It returned with those two, which could not dial it,
and the three elected nobody. They resume if it can be dialled, and once a voter that it knows returns.

**Cause.** It dials the two addresses for the old IDs, and is refused. Its inquiry does get the newer membership there, but `inquire` (`join/vetting.go`)
opens links only to the members of a roster that it has applied itself. No link comes in to introduce the others.

**Fix.** None yet, and none was tried. Passing the newer roster to `link` would also make it the one that verdicts go by, and, by reading, replaying an older change
would close those links again. The members should be introduced as sightings instead, which outlast that.

**Test.** `TestVoterThatMissedTwoHealingsAndCannotBeDialledResumesWithThem` (lab/scenarios), expected to fail.
