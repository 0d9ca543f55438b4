# The lagging replica pulls its file

**Status:** current.

## The problem

Raft decides on the leader that a follower needs a snapshot, and the usual design has the leader push one and report
back. That has known ways to go wrong. A lost report leaves the follower in raft's snapshot state for ever. A change of
leader throws away a transfer that may have taken a minute. And the file crosses the one disk and link that every
write waits for. Read replicas, which raft does not know, would have needed a second mechanism.

## The design

The leader's message names only the oldest index from which its log continues. The follower fetches a file that new
from any peer, stages it, and shows it to raft as if the current leader had sent it. The leader is told nothing: it
gives up on each offer after 500 ms and probes again, and the follower ignores offers while it is fetching. Every voter
holds its log while the follower's reports ask for that, up to 2 GB, so whoever leads next can continue from the file.

Three details were easy to get wrong:

- **The offer names the log's start, not the newest file.** If the acknowledgement of an install is lost, an offer of
  the newest index would start a second transfer. A follower that is past the log's start answers with an ordinary
  acknowledgement instead.
- **The leader takes that acknowledgement on trust.** A file from a donor in a later term could hold entries that a
  stale leader lacks. The donor sends its term, and the follower shows the file to raft only once it is in that term.
- **The commit index that comes with the snapshot must not be synced beside the old log.** After a crash before the
  rename, it would mark that log's losing tail as committed.

## Leader or follower as the source

Commit `7d6392c` has both (`TRIAL=leader-donor`). Five 8-core virtual machines at the full Tidewater load, a 1.7 GB file,
a pause of 8 s, one run each. The network runs through user-space tunnels whose cost is paid by the machine that sends,
which exaggerates what a real network card would show.

| Source | Transfer | Catch-up | Write p99 meanwhile | Late-read seconds | Longest read |
|---|---|---|---|---|---|
| The leader | 14.5 s | 19.5 s | 1,280 ms | 4.12 | 2.21 s |
| **A follower** | 7.1 s | 9.7 s | 98 ms | 0.82 | 0.80 s |

Both runs failed the 500 ms gate, on a version that still had the two-round-trip read index and large sweep commits.
The choice was clear all the same. The leader is used only when no follower will do.
