# A pause of the leader shut Node's client out for 5 s

**Status:** fixed.

**Found by** a model-run test of clients. After a pause of 500 ms, about 500 reads failed with "the circuit breaker is open".

**Cause.** A round's reads are refused together, with `Unavailable`. After three such errors in a row, npm's `etcd3` sends that endpoint nothing for 5 s, not even keep-alives.

**Fix.** That client's read gets a second round, which still ends within 500 ms and outlasts the usual election. If that fails too, a machine gets two refusals as `Unavailable`, which the client repeats,
and the rest as `FailedPrecondition`, which it does not count. A replica that is partitioned or has long had no leader refuses as before, since the breaker then does good.

| Not chosen | Against it |
|---|---|
| Wait for a leader, as etcd does | It breaks the limit of 500 ms |
| Always the code that is not counted | A client with few reads would lose its retries |
| Count by connection | The client connects anew after each counted error |
| `REFUSED_STREAM`, which gRPC repeats unseen | A proxy on the way may take it for a failure of the replica |

**Cost.** If the leader is away for over 440 ms, a busy client's reads of that time fail, and are not repeated. Clients behind one proxy share the two refusals.

**Test.** `TestAPauseOfTheLeaderDoesNotShutNodeOut`.
