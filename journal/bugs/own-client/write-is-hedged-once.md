# A write waited 11 s when its hedge met a second replica that was cut off

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** 7 or 8 of 100 writes took over 5 s. An earlier write of 5.6 s was never traced, and a hedge that the allowance denied would explain it.

**Cause.** A write was hedged once.

**Fix.** While no replica gets anything done, it goes to one after another, at doubling intervals. If the allowance is spent, each link may still have one such hedge under way.

**Cost, and what lost.** In a stall of several seconds, a writing client dials again. The slowest of those 100 writes now took 3.8 s, in one run.

**Test.** `TestAWriteGetsPastTwoReplicasThatAreCutOff`, `TestAWriteIsHedgedInTheEndWithNoAllowanceLeft` failed without the fix.
