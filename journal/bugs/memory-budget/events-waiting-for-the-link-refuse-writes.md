# Events that waited for the link used up the budget, and others' writes were refused

**Status:** fixed.

**Found by** a model-run test of the limits on release 6: 100 values of 10 kB to 12,000 watchers over 200 Mbit/s.

**Cause.** Each stream copied up to 64 KiB of shared events before it asked the link, and the copy then waited in the pool.

**Fix.** While writes stand in line for the link, a copy is a `Pool.Portion`: 64 KiB until about a quarter of the pool is in use, and then down to 4 KiB. A larger event is lent, and not copied.

| One run each, on four shared cores | Other puts that failed | Lists that failed | Held for clients |
|---|---|---|---|
| Release 6 | 30 of 188 | 7 of 15 | 383 MiB |
| Fixed | 0 of 193 | 0 of 195 | 102 MiB |

**Not built.** Asking the link before copying would hold nothing at all. It needs a stream with nothing queued to stand in the link's line. With 4 KiB each, about 75,000 waiting streams on one replica would still take the part of the pool that lists may use.

**Cost.** Each offer reads two flags. Under that pressure a turn on the link carries fewer bytes, and so costs more processor time for each event. That was not timed on a fleet.

**Test:** `TestCopiesThatWouldWaitForTheLinkShrinkAsThePoolFills`.
