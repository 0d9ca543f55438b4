# A pause of the leader failed Go's STM

**Status:** fixed.

**Found by** unsteady tests, whose client was then given retries, and again by a model-run test of clients: in a pause of 400 ms, 3 to 10 of 10 STMs returned `request timed out`.

**Cause.** A transaction that only reads is refused with its read round, after 220 ms. Go's client repeats a Range after any `Unavailable`, but a transaction only after two messages that mean that it was never sent.

**Fix.** That client gets one of those messages, `there is no connection available`. It then repeats the transaction as it does a Range, at its next endpoint. `no leader` stays as it is. The tests' client has lost its retries.

**Not chosen:** waiting for more rounds, as a login does. An STM reads one key, and so must be answered or refused within 500 ms.

**Cost.** The client's log has that message in place of the reason.

**Test.** `TestSTMOutlastsAPauseOfTheLeader`.
