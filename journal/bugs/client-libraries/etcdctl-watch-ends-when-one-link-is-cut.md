# `etcdctl watch` ends when its replica loses the link to the leader

**Status:** not a bug.

**Found by** a model-run test of the clients, as a lead.

**How it shows.** Of 18 such commands with all three endpoints, 5 ended with `no leader` when one follower's link to the leader was cut. On etcd, 6 did. Each was run once.

**Cause.** `etcdctl` sets require-leader, and so asks for that error. It does not watch again after it. [The manual](../../../docs/reference/api.md#leases) says that such a member ends those watches.
