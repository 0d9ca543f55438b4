# Slow and broken transfers

**Status:** current.

## The problem

A steady transfer at 2 Mbit/s was abandoned after 11 minutes, and any transfer after about 30. Each began again from nothing, for ever.

| Limit | Fault | Now |
|---|---|---|
| A donor may say "wait" 200 times | It said so whenever a piece was slow to leave, and the count was never reset | Counted between two pieces. A new donor does not say it between pieces at all, so a disk that hangs is heard as silence |
| A pin lasts 30 minutes | Counted from its start | Counted from the last piece read |
| A donor waits 30 s for room in its socket | Found by reading: at the least rate, a large socket takes longer than that to drain enough | The receiver says twice a second that it is reading |
| 3 s of silence, and 1 s to dial | Too slow for a lost donor, and too quick for a distant one | 1.5 s and four round trips. The silence doubles with each fetch that meets it, so donors that are all slow still get through |

## Resuming

| Option | Verdict |
|---|---|
| From any donor, by offset | Impossible: two replicas' files differ in layout |
| From any donor, by key or revision | It would tie the protocol to the engine, and the second donor is at another index |
| Across a restart of either end | A pin does not outlive its process. The receiver would have to sync and trust a partial file, for a rare case |
| **From the same donor, which keeps its pin for a while** | Chosen. It needs only that an image gives the same bytes in order |

The donor names each image with a random ticket. A ticket chosen by the receiver was the first idea, but two donors could then hold different images
under one name. The new fields follow the old ones in the request and the offer, where the first release ignores them.

Waiting for a donor that may never return is a bet, so it is in proportion to the stake. The receiver redials for 0.6 s and a fiftieth of the time
spent so far. Both ends keep their part for 10 s and a tenth of it. While the receiver hears nobody, the trouble is its own, and it keeps to that donor.

## Figures

Five replicas on a busy shared machine, four runs each. The time is from losing the donor until another sends.

| The donor is | Seconds |
|---|---|
| Killed | 0.72-0.76 |
| Paused, or gone without closing its connections | 2.21-2.25 |

With a redial of 0.25 s, a kill took 0.46 s but a pause 4.2 s. The paused donor's last report was still believed when the next was chosen, so it was dialled again.

The first version resumed in every unit test, and failed to after a silent link between real processes. A peer handler's context ends with its connection, and the donor
took that for its own shutdown and dropped the pin.

A run at 34 KiB/s, just above the least rate, then made 111 attempts in nine minutes and kept nothing. The rule that gives up an unfit donor went by whole
pieces, each of which took 7.5 s. And the file held up the donor's reports, so it did seem unfit. That rule now applies only while the donor says "wait". The
donor also allowed only 1.5 s for the request, which followed a handshake that had queued for longer.

The same run then met one silence, resumed, and had 26.7 of 66 MB after 13 minutes with no further break. It was stopped there, so no real transfer has been run past
30 minutes. That limit is tested with a pin of one second.

The proxy's bursts at 20 KiB/s are 3.2 s apart, so `TestTricklingTransferIsAbandoned` now probably ends its first fetch by silence. The least rate itself is held by
`TestReceiverGivesUpOnAStalledOrTricklingDonor`.
