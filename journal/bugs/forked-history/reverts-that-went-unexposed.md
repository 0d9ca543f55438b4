# Two reverts that went unexposed

**Status:** fixed.

Both were known wrong answers, each with a test that was expected to fail.

## A revert with memory, behind the trimmed log

**Cause.** [Digests](../../decisions/membership/entry-digests.md) reached as far back as the log. A replica with the lost writes that returned later took a file as any laggard does, and its watchers skipped events.

**Fix.** The file keeps the digest at every entry, in pages of 128, for as long as it keeps the revisions that they made (`state/digest.go`).
A watcher can go on from a file only if that is not compacted past its revision, so the digests last exactly as long as they can prevent a wrong answer.
They are compared at a request for a feed, at each fetched file, and by `swapline accept`, where a founder's question now names its last index.

A page that made no revision is not kept, or an idle store would grow for ever. So a file is also compared at the entry that made the replica's last revision. If its page is missing and not compacted, the file lacks that revision.

| Option | Why not |
|---|---|
| A digest at every thousandth index | Misses lost writes that lie between two. The failing test has one such entry |
| A new epoch each second, or after a pause | Misses lost writes within one. A reverted process need see no pause |
| Compare the two files' common revisions | Reads both histories in every swap, and misses a lost write just below the compaction |
| End the watches after every swap | Right, but a swap exists to keep them |
| Longer digests in memory only | A restart or a swap loses them, and a restart is likely after a revert |

**Cost.** By reckoning, 4.3 bytes for each entry since the compaction. Each batch rewrites 280 bytes on average in place of 12. Neither was timed.

**Left, with no wrong answer.** A replica that returns after a compaction past its last revision takes the file, its watches end as compacted, and its disk is not kept. `accept` ranks such disks by length, and keeps the loser.
Lost entries that made no revision can pass in the same way. No bounded record can do better: to check any replica's last index against n entries takes n bits, since the replica could hold all but the last of any prefix and differ in that one.

**Tests.** `TestARevertWithMemoryShowsAfterTheLogIsTrimmed` (follow), `TestAFileShowsAForkWithinAnEpochAtAnyDistance` and `TestAFileKeepsDigestsOnlyWhileItKeepsTheirRevisions` (store),
`TestAcceptedDisksThatForkedWithinAnEpochAreNotRankedByLength` (join).

## A reverted first voter beside peers of the third release

**Cause.** That release names no history in its greeting. The only evidence was a log with no trace of the peer, and only a sole voter acted on it.

**A wrong belief** was that such a peer cannot be compared. It compares terms with every read replica that asks it for a feed, with or without a leader, by landmarks that outlast its log.

**Fix.** An unlisted greeter is asked for a feed that it must decline, from this disk's entry at the index where it says that it joined (`fork/terms.go`). A removed member has that entry, and one that joined in another history has not.

One question was not enough: a peer was still told that it was removed, in one run of two. For an index before its log, that release looks only at trimmed landmarks, and misses a term that is too high if its own ended inside the log.
It does rule out every term that is too low. So once a fork shows at its last entry, it is also asked about the term below this disk's, and about the term 1, which shows that it knows that stretch at all.

- A sole voter gives way, whatever is left of its log.
- A voter with members stands off if the peer has a majority, as any two majorities of unknown age do. Its fellows put the question themselves, and stand off too.
- At version 4, such a peer used to hang up before it greeted. An unlisted dialler is now answered at its own version, and never welcomed. That replaces a special case for sole voters.

| Option | Why not |
|---|---|
| Bring back the third release's list of runs | A counter shows that there are two histories, but not which is false. Acting on it [stopped a sound majority](../../decisions/membership/epochs.md) |
| Ask the peer for a linearizable read of its members | Needs a leader there, and removed members that were reverted together can give one too |
| Record former members at version 3 | Knows nothing of what the third release has trimmed |

**Why that side does not give way.** Take a sound cluster on this build, whose first voter was reverted on the third release, given two members, and then got its right volume back.
It is greeted by two unlisted members that have a leader and other terms, just as here. Terms carry no time. One run needs this side to go on and the other to give way, so it stops, keeps its disks, and an operator chooses.
If the peer has no majority, only one history takes writes, and it goes on and reports the fork, by the same argument.

**Left.** Members that run the third release cannot stand off, so two majorities of them both serve until one side's are upgraded. That release's only call to stop also disowns the disk, and by the argument above it could reach the sound side.

**Tests.** `TestRevertedVoterThatWasGivenMembersGivesWayToTheThirdRelease` and `TestFirstVoterThatTrimmedItsLogGivesWayToTheThirdRelease` (lab/scenarios), each at both versions.
