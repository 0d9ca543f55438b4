# A digest of the entries

**Status:** current.

**Problem.** A leader that is reverted with its memory, together with its majority, goes on in its [epoch](epochs.md). Once it has passed a replica that has the lost entries, both have the same indexes, terms and IDs.
A read replica was then fed on top of its lost writes, which a test of `follow` showed. A voter that was left out of the revert fared no better, as raft passes over an entry whose index and term the log has.

## The design

- An entry's fingerprint is its CRC-32C, mixed with its index. The digest is the 32-bit sum of those since cluster version 4 began, so one fork in 2^32 passes.
- The file keeps the digest at its last entry. The applier hashes nothing: it adds a number for each entry, and writes 12 bytes for each batch.
- A fingerprint takes 20 ns for 100 bytes, 65-90 ns for 1 KB and 250-320 ns for 4 KB, on busy cores. Each entry is hashed twice before the applier: when it is logged, and when it is handed over.
- The store keeps the digest at every index of its log in memory, at 4 bytes each. A start reads the log once more to rebuild them.
- A peer is told one digest, in about 10 bytes. `epoch.Compare` has one more way to find a fork: two digests at one index of one epoch.

| Message | Has the digest at |
|---|---|
| A request for a feed | The replica's last entry. An upstream that is behind compares once it gets there |
| An append or an offer | The entry that it goes on from. The follower also adds up the entries that raft would pass over |
| A read index | That index. One that is below what the asker had committed confirms nothing. A read replica that is behind holds its feed to the digest, as lost entries may still lie in its socket |

## Options

| Option | Why not |
|---|---|
| Use the log's checksums | They cover frames, which each replica cuts at its own syncs |
| A chained hash | It cannot be worked back from the file, so every frame would have to carry it. A sum needs no change to the log's format, which the third release must still read |
| Start the digest afresh in each epoch | After a restart, the log's oldest epoch would have no anchor. A revert followed by a restart is the likely case |
| Hash the log when a peer asks | A search asks many upstreams, each with up to 512 MiB of log, and waits 500 ms |
| Compare only the last entry | Markers and keep-alives repeat byte for byte |
| Have the leader notice its revert, and open an epoch | Nothing that a process can see must change in a revert |
| Digests in greetings too | Only the longer log can compare. By reading, one of the two links would open, the voter that was left out would hear a leader, and both sides would stand off as majorities. The first append exposes the fork anyway |

A wrong guess: the digest was meant to begin after the entry that raises the version, but the batch's mark is still the previous entry's then. So it covers that entry too, on every replica alike.

## Left

Digests reach as far back as the log. A replica that returns behind the trimmed log takes a file as any laggard does. Its reads are right, but its watchers go on, and its lost writes are not kept.
Nor can `swapline accept` compare two such disks whose logs end at different indexes. Both were [fixed later](../../bugs/forked-history/reverts-that-went-unexposed.md).

**Tests.** `TestDigestsShowAForkWithinAnEpoch` (epoch), `TestDigestsDependOnNoBatchRestartOrSwap` (store), `TestALeaderThatWasRevertedWithItsMemoryFeedsNoReplicaOfItsLostWrites` (follow),
`TestALeaderThatWasRevertedWithItsMemoryIsNotFollowed` and `TestALeaderThatWasRevertedWithItsMemoryConfirmsNoRead` (raftnode). None reverts a real process's memory.

## What the digest costs a start

A start reads the whole log again for its digest. This times `store.Open` on 2 GiB of random entries, the most that a log holds for a peer, on two cores and a busy disk. Each cell has two runs.

| Entries | Open, log in the page cache | Open, log evicted | The digest's pass alone, cached |
|---|---|---|---|
| 8.4 million of 256 bytes | 2.8, 3.2 s | 4.0, 4.9 s | 2.0 to 2.4 s |
| 131,000 of 16 KiB | 1.3, 1.7 s | 1.7, 3.7 s | 1.0 to 1.4 s |

The pass is about two thirds of a cached open. It was left as it is: the log usually holds at most 512 MiB. A log that does not fit in memory would be read from the disk twice, which was not timed.
