# A reverted first voter outgrew what its peers remembered

**Found by** a model-run test of the fix for [a reverted first voter](bug-reverted-first-voter-serves-alone.md).

**How it showed.** A voter was reverted to when it was alone, took 100 writes out of its peers' reach, and was restarted. With the links back it went on answering from its own history, and after a SIGTERM both sound voters exited as removed.

**Cause.** A sole voter syncs alone, so its counter passed the one that its peers had heard. After a restart it also began above that, and nothing exposed it.

**Fix.** The log's note has the disk's last twelve runs, each with the counter that it began with. A counter from inside one run can only have been told by that run, so a peer that heard it from another exposes the disk.
They are noted from cluster version 3, since a run of an earlier build in between would look like such another.

**Left.** After twelve restarts out of reach the run is forgotten. A counter that is exactly the last of a run proves nothing, since the next run tells it too. Neither has a test.

**Cost.** Under 1 kB more in the note, which each log segment repeats, and which is written again when a peer's counter is saved.

**Test.** `TestRevertedFirstVoterThatWroteMuchAloneGivesWay` failed without the fix.
