# Early bugs, by component

These entries each collect several bugs with different causes, by the component or the kind of run in which they were found.

| Entry | About | Status |
|---|---|---|
| [api](api.md) | The client API, watches and leases | fixed |
| [backend](backend.md) | The backend and the transfer | fixed |
| [benchmark](benchmark.md) | The benchmark and the cluster launcher | fixed |
| [consensus](consensus.md) | Consensus, the store and read replicas, found by reading | fixed |
| [disk](disk.md) | Found by crash points | fixed |
| [faults](faults.md) | Found by torture runs and fault scenarios | fixed |
| [operations](operations.md) | Settings, status, packaging and outside clients | fixed |
| [read-replicas](read-replicas.md) | The tree of read replicas, found by runs | fixed |
| [rpc](rpc.md) | The gRPC server | fixed |
| [state](state.md) | The state machine | fixed |
| [watch](watch.md) | Watchers left silent, moved without need, and a slow replay | fixed |
