# A rehearsal that shipped in production's silence was restored as its successor

**Status:** fixed in part. The rest is a [known issue](../../../docs/known-issues.md#a-rehearsal-on-a-copy-of-productions-archive-passes-for-its-successor).

**Found by** the model that made [a prefix belong to one cluster](drill-in-the-bucket.md), from reading. It was then shown on real processes, with a real S3 server.

**How it showed.** Production's shipper was down. A rehearsal with its settings took over the prefix a minute later. A restore to a later time had the rehearsal's writes, and a restore with no time advised that point.

**Cause.** A rehearsal and a real restore are made from the same files with the same settings. The shipper cannot tell them apart, and the restore trusted its choice.

**Fix.** The restore no longer chooses. If another cluster began earlier in the archive, and no directory went on from that one to this, it refuses and names both. `--cluster`, or a file's name, says which is wanted. No refusal advises a point of such a cluster.
A claim has its cluster's beginning, so a pruning does not make the first cluster look like the later.
An archiver's own directory needs no name for its own files. The first try asked there too, which `TestArchivePrunesOnlyItsOwnFiles` caught.

**Options that lost.**

| Option | Why |
|---|---|
| The shipper takes a prefix over only on an operator's word | A real restore would then ship nothing until somebody noticed. A refusal at a restore is seen at once, and loses nothing |
| Take a cluster for a rehearsal if it began from an earlier point than the other's last | So does every restore to a point in time |
| Ask for `--cluster` though the directory has gone on | That would close the rest. But it is how every restore in place looks, and one with the archive's volume from a snapshot. [Refusing those times](clock-picks-an-old-state.md) was itself found as a bug |

**What is left.** A rehearsal that archives into a copy of production's directory has that one's ID. Its files are those of a real restore with the volume from a snapshot.

**Cost.** After a real restore with a new directory, restores from that prefix need `--cluster` until the old files are deleted.

**Tests.** `TestAClusterThatCameAfterAnotherIsRestoredOnlyByName` failed without the fix, and `TestAClusterThatWasFirstNeedsNoNameAfterAPruning` guards the other side. `TestARehearsalOnACopyOfProductionsArchiveIsNotTakenForItsSuccessor` is expected to fail.
