# `Observe` and `Lock` stayed in silence at a replica that was cut off

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** The proxy had moved, and neither heard anything for 45 s.

**Cause.** They cannot move, and that replica answered its probes.

**Fix.** They end with `Unavailable` once a link that was left has reached no majority for 3 s, while the one in use does.

**Cost, and what lost.** One read a second on such a link. Ending them at every move lost, since balancing would then cost waiters their turns. A client with no other call still never leaves.

**Test.** `TestAWaitForALockEndsOnlyAtAReplicaThatWasLeftAndIsCutOff` failed without the fix.
