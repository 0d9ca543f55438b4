# Bugs found in the backend and the transfer

**Status:** fixed.

| Bug | Found by | Fix |
|---|---|---|
| A process killed between bbolt's meta write and its sync left that commit in the page cache only. The next run reported it as flushed, so the log could be trimmed past what a power cut keeps. | Reading the code against the power-cut model | `Open` syncs the file, and only then deletes older generations |
| If the newest meta page broke while the file was open, bbolt would build the next commit on the one before, silently. | Reading bbolt's source | Each commit compares the meta page with the last. `TestBrokenMetaPageDoesNotUndoAFlush` |
| `Close` waited without limit for a flush. | A hang while a test ran with its safeguard removed | Ten seconds; the log has the rest |
| One commit of compaction held over 130 MB of pages. | A heap profile under the main job | At most 512 leaves a commit, and now 1,024. `TestLargeSweepIsSplitWithItsPutsLast` |
| After a cold restart on a slow disk, linearizable reads queued for 1.4 s. | A run on separate machines | They are forwarded while the file is cold |
| On a rate-limited volume, staging held a log's syncs for 80 to 90 ms. | `BenchmarkTransfer` on such a volume | The pacer. `TestPacerStaysJustUnderAVolumesRateLimit` |
| The pacer could slow a transfer without end. | Reading it after a slow run | A floor of 100 MiB/s. `TestPacerAddsNothingToWaitsThatItCannotCure` |
| If `Close` gave up on a reader, that reader's release would later delete its retired file by name, and the name could by then belong to a replica that had rejoined. | Reading the code against rejoin | Nothing is deleted after `Close` has returned. `TestReaderThatOutlivesCloseDeletesNothing` |
| Defragmenting an idle file rested half the time. | Timing it beside etcd | It rests only while writes arrive |

`FuzzFetch` ran 42,868 inputs in 40 s and found nothing.

## Found with the large file

- **The replay after a swap stood still for seconds.** Two changes met: one held the overlay to a flush's worth during
  the replay, and the other drew each flush's trigger at up to 125% of that. The applier then waited for bytes that it
  was not allowed to add, until the timer. Catch-up took 11-12 s where the transfer took 3-5 s. It showed as an idle
  flusher beside a full overlay in samples taken each second. Fixed in `547bbf6`.
- **Automatic defragmentation ran under a pin.** `TestReadersThatStopReadingAreBounded` failed once: its stalled backup
  was never cut off. Pages that the pin held counted as free, so the file was copied, which freed nothing and left the
  old file pinned for half an hour. My first guess, that pages free before the pin had slowed the growth, was wrong: the
  file grew by 37 MB in every round. With the check made every 2 s it failed on a disk at the first try. Such pages no
  longer count, and the test is unchanged.
- **A flood of writes outran defragmentation.** Seen in the same runs: a step copied 4 MB while a flush appended 12. A step
  now also copies what the flushes before it put ahead.

## Found by flipping every bit

- **A flipped flag made a replica exit at every start.** Checksums cover keys and values, but not the word of flags that
  bbolt keeps for each entry. With its lowest bit set, the file passed its check, and bbolt then refused to change the
  entry, with an error that did not count as damage. So the replica never fetched a new file. It was the one such case among
  9,640 single flips in a blank file's live pages. An entry with flags is now damage, to readers and to a commit.
