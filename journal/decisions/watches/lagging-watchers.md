# Watchers on a replica that is behind: feed them, and move them only when that is impossible

**Status:** current.

## The problem

A replica that is fetching a file applies nothing, so its watchers hear nothing. If compaction passes their revision meanwhile,
the swap cancels every one of them, and each reads its range again.

## What was built

| Name | Commit | Design |
|---|---|---|
| Wait | | Nothing: watchers catch up from the new file. |
| Stream | dc9ca2b | The replica opens one watch of everything on a peer, and delivers from it. |
| Move | 5c975f6 | A replica that is behind or cut off ends its streams, and clients resume elsewhere. |
| Move+ | 07a286b, 9d9cc39 | The same, after a progress notification. Up to 256 streams that come back are relayed to a peer. |
| **Excerpts** | e315ccf | The replica polls a peer for pieces of history. It moves streams, as Move+ does, only when no peer can be asked. |

## Figures

`swapline bench run --fault outside` on five replicas: 10,000 connections (2,000 on the victim), a tenth of the Tidewater rates, a
163 MB file, compaction every 4 s. Links to the returning replica were held to 10 MB/s, so that catching up took 6-11 s and
outlasted the history, as it would with 8 GB. All five were rebuilt on one tree. Two runs each, on a shared machine at a load
average of 40-90: steady watch delay at p99 ranged from 15 to 260 ms, so only large differences mean anything. Delay is over all
watchers, from the replica's return on. No run gave a wrong answer.

Paused for 1.5 s:

| | Delay, p99 | Cancelled | Streams ended |
|---|---|---|---|
| Wait | 6.4 s, 7.1 s | 0, 0 | 0 |
| Stream | 369 ms, 688 ms | 0, 0 | 0 |
| Move | 143 ms, 213 ms | 1,754, 1,717 | 2,000 |
| Move+ | 319 ms, 143 ms | 0, 0 | 2,000 |
| **Excerpts** | 90 ms, 1.21 s | 0, 0 | 0 |

Cut off for 9 s:

| | Cancelled |
|---|---|
| Wait | 2,000, 2,000 |
| Stream | 2,000, 2,000 |
| Move | 1,731, 1,719 |
| Move+ | 0, 0 |
| **Excerpts** | 0, 0 |

The first runs of Excerpts predate its limit of 512 KiB on a piece. The slow second paused run was not explained; pieces share the
capped link with the file and with forwarded scans. Late-read seconds ranged from 0.1 to 0.8 in the paused runs with no order among
the designs.

## What the runs and real clients showed

1. **Moving cancels quiet watchers.** A client resumes after its last event, and for most configuration keys that was compacted
   long ago. So Move cancelled six in seven, where waiting cancelled none. We had expected it to prevent cancellations. A progress
   notification just before the end fixes it.
2. **Not every client resumes.** python-etcd3 loses its watches for good when a stream ends, where etcd only delays them. Only
   streams that carry the Go client's `client-api-version` are moved now.
3. **Not every client has somewhere to go.** A kube-apiserver whose one endpoint was mid-transfer never became ready. Relaying
   served it, but at a connection for each stream. By arithmetic, a fleet pinned to its replicas would leave 7,700 clients
   retrying ten times a second.
4. **One stream from a peer serves only the watchers at its head.** A new watcher a few revisions back, which is what list-then-watch
   makes, needs history that neither the stream nor the old file has. Asking for excerpts from any revision serves both kinds, leaves
   the peer with no state, and uses the ordinary peer calls with their time limits.
5. **No feed helps a replica that is cut off,** so some moving is needed whichever design wins.

Move+ has the lowest delay in its worse run. Excerpts is kept because no client sees anything: no error, no unasked notification, no
reconnecting fleet in the middle of a swap, and it works for all of the clients above.

## Its costs

- While it has watchers, a replica runs four read rounds a second to learn whether it is behind.
- An excerpt has every event, not only the watched ones, and previous values too if any watcher wants them. It shares the link with
  the file. Filtering at the peer would need the 8,000 ranges sent there.
- Watchers are checked against the old file's permissions. So the request names the auth revision that they were checked at, and a
  peer with another refuses. After a change of users or roles, a lagging replica falls back to moving.
- A replica cannot tell being cut off from the whole cluster having no leader. So it keeps serving the streams that come back, and
  doubles the time between moves, up to 30 s.
- The first move came after 1 s in the runs above. It is now 1 s and two election timeouts, 3 s by default, as a slow election would
  otherwise move every stream in the cluster. The runs were not repeated.

## The backlog after a pause

Under the full write rate, a returning replica's watchers had a delay of about 1.3 s at p99.9. We suspected the time to
notice. A trace showed 100 ms of that, and 1.2 s spent on the 54,000 events of the pause, in 140 excerpts. Each took 3-4 ms
to fetch, 1 ms of it at the peer, and 3-4.5 ms to deliver, and the two took turns.

Three replicas on five cores of a busy shared machine, 6,000 writes/s, alternating; the longest delay in each run:

| Attempt | Before | After |
|---|---|---|
| No wait when far behind, and the peer encodes straight from its file | 0.97, 0.73, 1.15 s | 1.00, 1.05, 1.39 s |
| Also fetch the next excerpt while the last is delivered | 1.07, 0.96, 1.03 s | 1.03, 0.77, 0.64 s |

The first is lost in the noise, and stays because it is less work. Several fetches at once, or larger excerpts, were not
tried: they would queue ahead of the forwarded reads, at the moment when those matter most.

[by-component/watch.md](../../bugs/by-component/watch.md) has the faults that were later found in the feed. [watchers-at-scale.md](watchers-at-scale.md) has how excerpts came to be
streamed, and to outlast a change of rights.
