# An idle token outlives its TTL in a long write

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model-run test of logins under faults. **It is open.**

**How it shows.** With a TTL of 10 s and writes of 4 to 35 s on average, tokens that had been idle for 24 s were accepted, in 3 runs of 3. In 3 runs without such writes none was.

**Cause.** The token clock moves by entries of the log, and none is applied during a long write. Afterwards it makes up at most a quarter of the TTL, as after an outage.
By reading, the default TTL of an hour needs a write of several minutes to pass its limit.

**A failed attempt.** Uses cannot be reported during the write either. So each replica was made to count the write's time itself, and to refuse a token that this would end, unless it had been shown that token within a TTL.
The open test then passed. But a holder that had renewed at the leader twice a second for one and a half TTLs was refused at a follower, for all of the 2 s that it tried. A token in use must work on every replica,
and such a holder would lose its lease when its endpoint stops. It was dropped.

**Not built.** A whole fix needs reports to pass the write, and every replica to work out from them which sessions live: a second copy of the rules that end tokens.

**Test.** `TestIdleTokenEndsDuringALongWrite` is expected to fail.

**Closed** from cluster version 4, by [proposing steps](../../decisions/writes/proposing-steps.md). No test named above is expected to fail any more.
