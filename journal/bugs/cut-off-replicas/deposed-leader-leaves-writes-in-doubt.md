# A deposed leader that swapped in a file left its own writes in doubt

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** A leader with a short log was cut off for 3 s, and swapped in a file on its return. Its clients' five puts ended as `request timed out`, though none could ever apply.

**Cause.** A swap gave up on every proposal. Only forwarded writes have a stamp by which to ask a peer.

**Fix.** A proposal is refused, and so sent to the new leader, if the file's epochs have a later term at its index or before (`proposals.skip`, in `raftnode/results.go`).

**Left.** One that the file may hold still times out, as its reply is unknown. So do most below cluster version 4, where a file has no epochs, and any that wait when a file overtakes a slow applier.

**Cost.** None.

**Test.** `TestAFileRefusesOnlyTheProposalsThatItShutsOut` (raftnode) checks the rule, and failed when every outcome was unknown. On real processes, the finder's script failed without the fix and passed with it.
