# Bugs found in the backend and the transfer

| Bug | Found by | Fix |
|---|---|---|
| A process killed between bbolt's meta write and its sync left that commit in the page cache only. The next run reported it as flushed, so the log could be trimmed past what a power cut keeps. | Reading the code against the power-cut model | `Open` syncs the file, and only then deletes older generations |
| If the newest meta page broke while the file was open, bbolt would build the next commit on the one before, silently. | Reading bbolt's source | Each commit compares the meta page with the last. `TestBrokenMetaPageDoesNotUndoAFlush` |
| `Close` waited without limit for a flush. | A hang while a test ran with its safeguard removed | Ten seconds; the log has the rest |
| One commit of compaction held over 130 MB of pages. | A heap profile under the main job | At most 512 leaves a commit. `TestLargeSweepIsSplitWithItsPutsLast` |
| After a cold restart on a slow disk, linearizable reads queued for 1.4 s. | A run on separate machines | They are forwarded while the file is cold |
| On a rate-limited volume, staging held a log's syncs for 80 to 90 ms. | `BenchmarkTransfer` on such a volume | The pacer. `TestPacerStaysJustUnderAVolumesRateLimit` |
| The pacer could slow a transfer without end. | Reading it after a slow run | A floor of 100 MiB/s. `TestPacerAddsNothingToWaitsThatItCannotCure` |
| If `Close` gave up on a reader, that reader's release would later delete its retired file by name, and the name could by then belong to a replica that had rejoined. | Reading the code against rejoin | Nothing is deleted after `Close` has returned. `TestReaderThatOutlivesCloseDeletesNothing` |
| Defragmenting an idle file rested half the time. | Timing it beside etcd | It rests only while writes arrive |

`FuzzFetch` ran 42,868 inputs in 40 s and found nothing.
