# Topologies

Read replicas, zones and regions.

| Entry | About | Status |
|---|---|---|
| [read-replica-tree](read-replica-tree.md) | A tree of read replicas, against raft learners | current |
| [busy-and-frozen-upstreams](busy-and-frozen-upstreams.md) | Rounds that skip a busy inner replica, leaving a silent one early, and packed feeds | current |
| [small-read-replicas](small-read-replicas.md) | Why 200 one-core read replicas collapsed: fan-out by cores, timed beats and a second thread | current |
| [partial-replicas](partial-replicas.md) | Read replicas that hold only some prefixes: effects in place of commands, and what a whole one on one core can follow | current |
| [a-crowd-of-read-replicas](a-crowd-of-read-replicas.md) | Fixed limits on what a cold start costs those above it: borrowed events, stand-ins, partial feeds and questions | current |
| [placement](placement.md) | Zones, the preferred leader, draining, and one census for discovery and balance | current |
| [standby-region](standby-region.md) | A planned switch as changes of members, a forced one as `accept`, and who yields | current |
