# At version 3, a refused file left the applier hanging

**Status:** fixed.

**Found by** a model-run reading of the code, and then shown in a unit test, not on processes.

**How it showed.** A file overtook the applier in a long write that had spilled to disk, and its commit failed, as on a full disk. The applier never applied again.

**Cause.** A spill cannot be taken back: only a new file or a start ends its loan of the flusher. The applier cancelled the write before it knew that the file would be installed.

**Fix.** The applier then fails, so the replica stops with the reason and replays its log at the next start. An ordinary swap does the same after a failed commit.

**Option that lost.** If no file could overtake a long write, a run of them would let the log grow without bound.

**Test.** `TestAnApplierStopsIfTheFileThatEndedItsSpilledCommandIsRefused` (node/apply).
