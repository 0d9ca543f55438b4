# Slow lists got a bystander refused, and a starved replica blamed its readers

**Status:** fixed.

**Found by** `TestFleetThatListsOverSlowLinksIsServedInBoundedMemory` and `TestCrowdThatReadsOneLargeValueIsServedInBoundedMemory`, on busy cores.

**How it showed.** Beside a thousand slow lists, another client's list or read got `too many requests`. Once, a reader of the crowd lost its connection.

| Cause | Fix |
|---|---|
| A scan gave way only within a piece, and a piece is too short for that. So hundreds of scans stood ahead of the poller in Go's run queue, and its laps took up to 0.8 s | After its first 256 KiB, a scan gives way before each piece. All but a few wait outside the run queue |
| Such laps counted as a lasting shortage, though they held two or three calls. Those were refused, which freed nothing. The queue of new lists rested for the old ones, and then refused them for their age | A lap that is mostly sending is no shortage. Queues do not rest for it |
| A connection counted as stalled if it had a queue at two sweeps and moved little between them, whoever was slow | It does not if its queue has emptied meanwhile, or if it is ready and the poller has hardly visited it |

The third cause comes from reading. No run of mine lost a connection.

**Tried first.** Scans took turns as other deferrable work does. That passed too, but it puts a thousand scans ahead of new connections and of watchers' replay, and lets each piece rest for 200 ms.

**Cost.** While sending alone makes laps long, a read is answered late where it was refused as late.

**Tests.** `TestLapsThatAreLongWithSendingRefuseNoCall`, `TestAReaderThatWaitsForTheServerIsNotTakenForStalled`.

**A fault of the fix.** Nothing counted a connection's turns, and the test set the count itself. A model-run reading found that. `TestAConnectionsTurnsAreCounted` now covers it.
