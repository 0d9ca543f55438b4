# An idle watch with long metadata counted as stalled

**Status:** fixed.

**Found by** a model-run test of the memory bounds.

**How it showed.** A quiet watch with a header of 5,000 bytes lost its connection whenever memory was short.

**Cause.** Long metadata is charged for the stream's life, and any charge that did not move was taken for a stall.

**Fix.** It is still charged, but only unsent output and unfinished input can stall.

**Cost.** None.

**Test.** `TestAnIdleStreamWithLongMetadataIsNotStalled` failed without the fix.
