# After a late sweep, a steady reader was taken for stalled

**Status:** fixed.

**Found by** a run of CI, in which `TestCrowdThatReadsOneLargeValueIsServedInBoundedMemory` lost a connection. With six copies on eight cores, three logged `disconnected stalled clients`, and one did so twice in 0.62 s.

**Cause.** A connection must move 64 KiB from one sweep to the next. Sweeps kept to a fixed beat, so one that was late left the next only the rest of that second.

**Fix.** A beat that comes under 0.9 s after a sweep's end is skipped.

**Left.** The log of the run in CI was cut off, so this is not shown to be its cause. A replica that is too starved to write for a whole second still blames the client.
On such cores the test also fails with `catching up` or `too many requests`. CI ran it alone until [those were mended](../shared-queues/slow-lists-get-a-bystander-refused.md).

**Test.** `TestASweepThatIsLateDoesNotShortenAReadersTime`.
