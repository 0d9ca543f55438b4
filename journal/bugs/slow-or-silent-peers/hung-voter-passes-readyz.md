# A voter with a hung disk passed `/readyz`

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** Ten seconds into a hang, the voter passed `/readyz` while its own metric said that it had stalled. A rolling restart then stopped a second voter of three, and no write succeeded.

**Cause.** A follower applies what the others commit without its own sync, so it stays current. The checks asked only whether it was current and proven.

**Fix.** `Self.Unreliable` fails every check that tools go by, from a stall until the judge finds the voter recovered. The quickest voter never has a stall, so not all can fail at once.
The write of the counter, which may be on another disk, now counts as part of the log's sync.

**A fault of the fix,** found by a model-run test of it. With four disks of 800 ms and one quick one, all four counted as stalled beside it, and failed `/readyz` though every write succeeded. A voter now fails only if it has stalled beside the pace of a majority of the others. Counting the sick voters was tried first, and still failed in 3 of 10 runs, since their stalls take turns.
`TestSlowVotersThatEveryCommitNeedsAreReadyBesideAQuickOne` failed without that.

**Cost.** A Kubernetes Service drops such a voter, though it could still answer reads.

**Test.** `TestAVoterWithAHungDiskIsNotReady` (simulator) failed without the fix.
