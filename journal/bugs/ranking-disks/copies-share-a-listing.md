# Copies of one read replica that shared a URL had one listing

**Status:** fixed, from cluster version 7.

**Found by** a model's reading. It was left over from [an earlier fix](shared-url-has-one-listing.md).

**How it showed.** In a package test, an original and two copies with the default name and URL had one listing between them. A recovery that had heard one would not wait for another that was ahead.

**Cause.** The ID of a listing was in the data directory, and an image copies that.

**Fix.** Each run of a read replica draws a new ID, and enrols with the disk's last 16, whose listings that entry drops. A running replica whose listing a copy has dropped draws another. A claim has the earlier IDs too, for a voter's disk that is older.
The entry is kind 182, of cluster version 7.

**A bug of the first fix.** The simulator's seed 105 gave a read replica an earlier copy of its own disk. That did not know the later ID, which stayed listed, and `accept` waited for it.
So the IDs of one disk and its copies share their high bits, and a run's first entry drops all of those at its URL. A copy that runs enrols again within about a second, and one that does not has nothing past that entry.

**Options that lost.** To draw an ID only when the log proves to be a copy misses block images, which keep inodes and birth times. To go by the machine's ID leaves a listing behind at each move of a volume, and containers have none.

**Cost.** One entry and one sync at each start of a read replica, and of each running copy that shares its URL. A voter's disk from before the copies first ran still lists only their original.

**Test.** `TestCopiesOfAReadReplicaWithOneNameAndURLAreEachListed` (upkeep).
