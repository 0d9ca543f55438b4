# Progress for idle watchers

**Status:** current.

A client resumes a watch after the last revision that it was told of. For a quiet key that is soon compacted, so a broken connection makes it list again.
A replica already sent progress before it moved a stream, and a rolling restart with a drain cancelled no watch in either build. A crash, a pause or the client's own reconnection gives no such chance.

| Option | Outcome |
|---|---|
| Progress on a short timer | Not built. Any one period is too long for a history of 10 s, or wasteful for one of an hour |
| One notification for the whole stream | Not built. It also reaches busy watchers, and Go clients before 3.5.8 then ask for their last event again |
| A response that the Go client takes without showing it | There is none. Each that moves its revision reaches the program |
| Serving a compacted start if the key has not changed since | Ruled out: a watch from a compacted revision always ends as compacted |
| **After each compaction, tell the watchers that two more like it would overtake** | Chosen. It follows whoever compacts, and costs one message for each watcher in about a history's length |

**Who is told.** Watchers that asked for progress. Package `client` needs no round, since it asks for its stream's progress by itself.

At first (caf4be91) etcd's Go client was told unasked too, as its programs already were before a move. But a move is rare, and real programs show the response.
kube-apiserver makes a bookmark of it for each watch that it does not cache, such as those of Events. So `kubectl get events -w` printed a row `<unknown>` after each compaction,
API clients got bookmarks that they had not allowed, and `etcdctl watch` printed `progress notify`. Release 5 printed nothing.
That part is now behind `--idle-watch-progress`, which is off. The watches of `direct-idle` ask for progress instead. The figures below are from before, when they got it unasked.

**Cost.** A round tells 5,000 streams a second, so 18,000 take 3.6 s. A stream that gets an event meanwhile has its progress in the same write, so a fleet that hears broadcasts needs few writes for it.

| `direct-idle`, with 10 s of history; one run each | Watches cancelled |
|---|---|
| 1,800 connections, a replica frozen for 12.6 s: 286cadd5 | 241 |
| The same, with the rounds | 73 |
| 90,000 connections, frozen for 7.7 s: db10d9b5 | 0 |

The 73 fit the frozen replica's clients that reconnected after a compaction had passed the start of its absence. Since then a lagging replica also learns of compactions from its lender.

## A crowd that resumes starved itself

That full run showed a fault that lists had hidden. No watch was cancelled, but the watch delay's p99 was 4.0 s, and the longest 7.3 s.
Most passes over history go to [the hindmost cohort](gathering-late-watchers.md), and each client that resumed was the new hindmost. So none got far until the last had come.
In a test with one newcomer before each pass, the first watcher had covered a tenth of its history after twice the passes that it needed.

Now a sweep that a new watcher undercuts goes on to the head, and the next takes all who have come meanwhile. Watchers that merely stall are still gathered first, since going on without them would borrow their events twice.
That the same fault made the full run's delay is inferred: the scene was not run again at full size.
