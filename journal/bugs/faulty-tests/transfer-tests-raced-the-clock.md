# The tests of transfers raced a real clock

**Status:** fixed.

**Found by** a full run of the checks. Under the race detector, `TestOldFileThatIsWrongCostsOnlyBytes` failed with "the snapshot transfer stalled". The three runs before it had each failed in that step too, for other causes.

**Cause.** A receiver gives up after 1.5 s of silence, as it should. The test ran its donor in real time, on ten cores that up to ten packages shared, each with ten parallel tests. The crash points filled the same disk with syncs.

**Fix.** The package's tests that need a transfer to succeed run in simulated time, with the same limits and assertions.
The race detector now has the whole machine, with two cores for each package and the longest first, and the crash points run after it.

**Test.** With its process stopped for 1.7 s after every 0.1 s or so, the old test failed in one run of three, in the same case and with the same message. The new one passed three of three.

**The same search elsewhere.** Of 68 packages that start no servers, run once with such a stop after every 0.5 s, only two tests of raft's links failed. A replica gives a greeting 1 s, and theirs take milliseconds, so they were left.
