# An archive never asked the leader for missed entries

**Status:** fixed.

**Found by** the project's tests, once [silence made no gap](silence-made-a-gap.md): the archive of a sole voter then stood still for good, and so did one in the simulator.
That fix was blamed at first, and taken back. In the fourth release, the same mistake makes a gap whenever only the leader has the entries.

**Cause.** A search deleted each URL that it had asked from its caller's slice. The second search, which alone may trouble the leader, got empty strings.

**Fix.** A search works on a copy.

**Tests.** `TestArchiveFetchesFromAVoterWhoseOnlyPlaceItHas`, and `TestArchiveFetchesFromVotersOfTheFourthReleaseWhileOneHasTheEntries` for a mixed cluster.

**Cost.** None.
