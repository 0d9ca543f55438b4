# A reverted first voter outgrew what its peers remembered

**Status:** replaced by [epochs](../../decisions/membership/epochs.md).

**Found by** a model-run test of the fix for [a reverted first voter](reverted-first-voter-serves-alone.md).

**How it showed.** A voter was reverted to when it was alone, took 100 writes out of its peers' reach, and was restarted. With the links back it went on answering from its own history, and after a SIGTERM both sound voters exited as removed.

**Cause.** A sole voter syncs alone, so its counter passed the one that its peers had heard. After a restart it also began above that, and nothing exposed it.

**Fix.** The log's note has the disk's last twelve runs, each with the counter that it began with. A counter from inside one run can only have been told by that run, so a peer that heard it from another exposes the disk.
They are noted from cluster version 3, since a run of an earlier build in between would look like such another.

**Found again,** by reading: after twelve restarts out of reach the run was forgotten. A test with thirteen showed it, and both sound voters exited as removed.
It needs clean stops. After kills the file lagged, the peers were let in, and their leader's history exposed the disk.

**Second fix.** The runs of a sole voter are noted as one silent stretch until it has a link, however many there are. No counter in that stretch was told to anybody, so a peer that has heard one exposes the disk.
A run that ends the stretch tells its counter only from the second sync after that, when the note is sure to be durable.

**Left.** A reverted voter that is given new members, and restarts twelve times with those before an old peer calls, forgets the run. Its runs then are not silent, and a note cannot hold them all.
Taking every forgotten counter for a rollback would let a member that was long away cast doubt on sound disks. Among such runs, a counter that is exactly the last of one proves nothing, since the next tells it too.

**Cost.** Under 1 kB more in the note, which each log segment repeats, and which is written again when a peer's counter is saved. A sole voter's first sync after its first link is not told until there is another.

**Tests.** `TestRevertedFirstVoterThatWroteMuchAloneGivesWay` and `TestRevertedFirstVoterThatRestartedOftenAloneGivesWay` each failed without its fix. `TestNothingThatADiskToldCastsDoubtOnIt` (join) guards sound disks.
What was left has [a later fix](reverted-first-voter-goes-on-beside-its-peers.md).

**A model-run test of the second fix** grew and shrank stores of one to three voters, from this build and both releases, with kills around each first link. In 1,440 random steps no sound disk was doubted.
