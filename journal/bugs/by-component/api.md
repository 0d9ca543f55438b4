# Bugs found in the client API, watches and leases

**Status:** fixed.

| Found by | Bug | Fix |
|---|---|---|
| The differential test | RangeStream ignored a sort target that came with no order, where Range sorts | `Unimplemented`, as for other sorts |
| The differential test | Any user was permitted a range that ends before it starts | Both ends must lie in one permitted range |
| A test that calls every method as nobody | Downgrade answered before checking the caller | Checked first |
| `bench wide` | A pass over history was not bounded by the events that it examined, so 1,000 resuming watchers took 3.7 times etcd's time | See [watch-design.md](../../decisions/watches/watch-design.md) |
| `bench run` | Moving a stream cancelled its quiet watchers | Progress is reported first; see [lagging-watchers.md](../../decisions/watches/lagging-watchers.md) |
| python-etcd3 | Moving a stream ended its watches for good | Only the Go client's streams move |
| kube-apiserver | The feed from a peer started at the replica's old head, and its 4 MiB pieces timed out on a 1 MB/s link, so the API server never became ready | It skips what no watcher needs; pieces are 512 KiB |
| A test of a partition with auth on | A moved Go client logs in again. On `no leader` from Authenticate it gives up all its watches, as it no longer sees a status code in an error that it recognises | Authenticate words its `Unavailable` differently |
| Reading the write path | A forwarded write can be answered before this replica applies it, so a watch "from now" could report the client's own earlier write | Such a watch starts after the newest revision that the replica has reported |
| The design review | A replica that was behind renewed leases for a user whose right had been revoked | See [design-review.md](../../reviews/design-review.md) |
| The third design review | A login that was refused for overload made the Go client give up the watches that it was resuming | It is refused with `Unavailable`; see [design-review.md](../../reviews/design-review.md#the-third-review-at-e860e9f) |

## The differential test

Each seed sends 3,000 requests through a follower, with auth off and again with it on. The first runs
found only the first two rows above and the differences listed in `docs/reference/api.md`. Seeds 1-6 and 100-111 then agreed, but for two:

- Seed 111 with auth: the test kept watches open across disabling and enabling auth. Swapline ends them and etcd does not, as
  intended. The test now finishes its watches first, as it did for every other change of auth.
- Seed 107 **crashes etcd 3.7.4**, in both runs. A transaction deletes with an open end and puts one of the deleted keys, the store is
  compacted at that revision, and a read at that revision ends etcd with "range failed to find revision pair". Swapline answers it.

Three more of etcd's behaviours shaped the generator. A token whose index is in the future makes etcd wait instead of refusing. Granting
one start key with two ends can leave etcd with duplicate permissions. And whether it permits a backward range varies with what else the
role holds: matching it was tried, and differed in both directions.

## Lock and Election services

They are absent. Their protobuf definitions are in etcd's server module, which Swapline does not import, and the logic is in the Go
client's `concurrency` package. Serving them would mean a copy of the first and an in-process client for the second.
