# On a thin link, a large write never finished

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** A put of 200 KB at 256 kbit/s.

**Cause.** The probe waited behind it, so each replica was left as silent.

**Fix.** From a call's third attempt on, its size excuses some silence, which doubles with each failure.

**Cost, and what lost.** A third dark replica in a row is left later.

**Test.** `TestALargeWriteGetsThroughAThinLink` failed without the fix.
