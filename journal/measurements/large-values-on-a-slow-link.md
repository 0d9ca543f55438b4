# Large values on a slow link, with little memory

**Status:** current.

**The question.** What breaks first when watchers are owed far more than their link carries, memory is short, and a swap and a failure come on top?

**The scene.** Three voters share one link of 200 Mbit/s to their clients, and each has `GOMEMLIMIT=256MiB`. Clients write four values of 1 MB and a hundred of 500 B each second, for 40 s.
300 of etcd's Go clients watch all of that with previous values, which is a hundred times what the link carries. Fifty more also watch it, renew leases of 10 s, and read one key each second.
One follower is killed, and returns 8 s later by a swap. Then the leader is killed for 6 s. Each watcher checks its events' order and previous revisions.

| One run each | Leases lost | Reads that failed | Link's median queue | Peak memory of a replica |
|---|---|---|---|---|
| At first | 0 | 57 of 2,395 | 32 ms, and 32,000 packets dropped | 279 MiB |
| After [the fix that this led to](../bugs/shared-queues/replicas-on-one-link-outbid-each-other.md) | 0 | 0 of 2,719 | 19 ms | 281 MiB |
