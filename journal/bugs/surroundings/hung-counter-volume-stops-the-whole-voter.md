# A hung counter volume stopped the whole voter

**Status:** fixed.

**Found by** a model-run test on real processes, with a frozen file system.

**How it showed.** While the volume of `--counter-dir` hung, the process answered nothing, not even `/livez`, and 5 of 18 leases ended.

**Cause.** Each counter was a mapped page. A store into it waited in a page fault, where Go cannot preempt a goroutine, so the next collection waited with the world stopped.
[The decision](../../decisions/membership/two-counters.md) had named the danger, and spared only the root disk.

**Fix.** No counter is mapped, since a runtime directory can be on a disk too. Each is written by `pwrite`, and that time counts as part of the log's sync, so the voter is judged as if its data's volume hung.
A note beside the counter does not wait for the lasting copy's device.

**The option that lost.** A goroutine, as for the root disk, would let the voter go on acknowledging. But the copy would then trail at every kill, and by any length of time in a hang, and a rollback could pass.

**Cost.** `BenchmarkWrite` went from 0.08 to 1.3 µs for each sync of the log, in one run of each on a busy machine.

**Test.** `TestNoCounterIsMapped` (counterfile). `TestCounterThatMissedAWriteIsRemoved` now fails its write by closing the file, since a write mends a file that was cut short.
