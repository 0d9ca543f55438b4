# A quick rolling restart shut Node's client out

**Status:** fixed.

**Found by** a model-run test of clients. Three voters were restarted, each as soon as the last passed `/readyz`. In three runs of four, 263 to 454 puts failed, nearly all with "the circuit breaker is open". etcd 3.7 did the same in one run of two.

**Cause.** After three refused connections, npm's `etcd3` sends an endpoint nothing for 5 s. A replica is ready within a second, so all three were shunned at once.

**First fix.** The systemd unit's start lasted 6 s longer, and the StatefulSet had `minReadySeconds: 6`. That left scripts and evictions out. Kubernetes 1.32 also ignored the setting.

**Fix.** A replica that Node's client has called serves on for 6 s after its signal. By then the client has tried the last replica again. A drained replica or a sole member does not wait.
The unit keeps its pause, since replicas of release 5 stop at once.

| Not chosen | Why |
|---|---|
| `/readyz` fails for a replica's first 6 s | Load balancers follow it, so a sole voter's restart or a cold start would cost every client 6 s more. So would each restart in hundreds of tests |
| The same, only if Node's client has called | That client does not call a replica that it shuns |
| Serving on only if a peer has just returned | The client's other endpoints may be read replicas, of which a replica knows little |

**Cost.** 6 s for each stop, only with that client. The time counts towards the 15 s that a job gets, so a stop still ends within 30 s.
Each call now looks up its client's name: 25 ns for etcd's Go client and 69 ns for others, on busy cores.

**Test.** `TestARollingRestartThatWaitsOnlyForReadinessDoesNotShutNodeOut`.
