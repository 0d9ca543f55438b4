# Waiting writes ended other callers' streams

**Status:** fixed.

**Found by** a model-run test of the first fixes, on real processes.

**How it showed.** Once 32,768 writes waited in an outage, a request for progress ended its stream.

**Cause.** The [new budget](waiting-calls-fill-the-proxy.md) counted a stream's requests among the calls.

**Fix.** A stream's small requests are not counted, and a large one waits for room.

**Cost, and what lost.** None.

**Test.** `TestOnlySoManyBytesWaitForAStoreThatIsDown` failed without the fix.
