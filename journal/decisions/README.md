# Decisions

One entry for each key decision: the problem, the options with their numbers, and what failed.

| Area | About |
|---|---|
| [The swap](swap/README.md) | How a lagging replica gets a new file, and serves meanwhile |
| [Storage](storage/README.md) | The storage file, the raft log and the disk that they share |
| [Writes](writes/README.md) | The way from a client's write to the applier, and large commands |
| [Reads](reads/README.md) | Read rounds, forwarded reads and what a read costs |
| [Watches](watches/README.md) | Delivering events to many watchers, also at a lagging replica |
| [Leases](leases/README.md) | Renewals, the lease clock and keeping leases through trouble |
| [Failover](failover/README.md) | Elections, health, links between peers, and restarts |
| [Membership](membership/README.md) | Which store, history and members a disk belongs to |
| [Topologies](topologies/README.md) | Read replicas, zones and regions |
| [Load](load/README.md) | Overload, memory, fairness and Go's runtime |
| [The API](api/README.md) | The gRPC server, the gateway, authentication and matching etcd |
| [Operations](operations/README.md) | Settings, upgrades, backups, migration and the manual |
| [Development](development/README.md) | The research, the benchmark, the checkers and the shape of the code |
