# A drained replica hung up on clients that looked like its crowd, and a full one on `drain`

**Status:** fixed.

**Found by** a model-run [review of the last fixes](../../reviews/breaking-the-last-fixes.md#hanging-up-at-the-hello), and a model-run fleet that filled a replica.

**How it showed.** While a crowd kept dialling a drained replica, a client of `x/net/http2` was hung up on for 2 to 6 s. And `swapline drain` failed at a replica whose clients had taken all of its connections, which is when it is most wanted.

**Cause.** A drained replica guessed from the ciphers and protocols of a TLS hello whether its client would wait or send a call, and gave each kind that it took for waiting 100 handshakes a second. A hello shows a library, and not what its user does. A full replica closed a connection before it knew whose it was.

**Fix.**

- The guess is deleted, with `rpc/redials.go`. Every client gets its handshake, in the usual slots.
- 64 connections are reserved past the limit (`rpc/reserve.go`). They go only to a connection whose first byte asks for one, since the clients that are turned away would take any that were open to all. `drain` sends that byte only after it has been hung up on, so it still works with earlier releases.

| Other ways to tell an operator | Why not |
|---|---|
| A protocol name in the TLS hello | Plain text has none |
| HTTP/1 only | The order itself is a gRPC call |
| Loopback only | The command mostly runs elsewhere, and a sidecar's clients come from loopback |

**Tests.** `TestAnOperatorGetsAConnectionWhetherOrNotTheServerIsFull`, `TestClientsThatAreTurnedAwayKeepNoReservedConnection`, and on processes `TestDrainReachesAReplicaAtItsLimitOnConnections`. `TestADismissedServerGivesEachOfACrowdItsHandshake` replaces the expected failure.

**Cost.** A redial at a drained replica again costs it 0.8 ms, [where the guess had made that 0.35](../../decisions/failover/the-direct-fleet-in-a-failure.md#what-was-changed), and its client 0.8 for 0.5. A rolling restart was not timed again. A client past the limit is closed at its first byte, or after a silent second.
