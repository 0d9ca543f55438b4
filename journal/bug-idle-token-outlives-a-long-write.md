# An idle token outlives its TTL in a long write

**Found by** a model-run test of logins under faults. **It is open.**

**How it shows.** With a TTL of 10 s and writes of 4 to 35 s on average, tokens that had been idle for 24 s were accepted, in 3 runs of 3. In 3 runs without such writes none was.

**Cause.** The token clock moves by entries of the log, and none is applied during a long write. Afterwards it makes up at most a quarter of the TTL, as after an outage.
By reading, the default TTL of an hour needs a write of several minutes to pass its limit.

**Not built.** Uses cannot be reported during the write either. So a clock that ran on would end tokens that are in use, and their holders' leases with them.

**Test.** `TestIdleTokenEndsDuringALongWrite` is expected to fail.
