# An idle stream was not told that there was no leader

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** A keep-alive and an empty watch stream stayed open for over 15 s.

**Cause.** A stream with nothing to ask for was kept off the replicas.

**Fix.** One that requires a leader stays on.

**Cost, and what lost.** None.

**Test.** `TestAnIdleStreamHearsThatThereIsNoLeader` failed without the fix.
