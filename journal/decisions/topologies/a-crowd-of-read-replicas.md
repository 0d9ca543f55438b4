# What a crowd of read replicas may cost those above it

**Status:** current.

## The problem

The tree bounds what a voter does for the replicas that have a place in it. At a cold start none has, and [on 500 machines](../../measurements/the-tree-on-many-machines.md) the crowd stopped the store.
It reached the voters in four ways that nothing bounded: borrowed events, requests through stand-ins, partial feeds, and questions. Each now has a fixed limit. [The runs](../../measurements/the-cold-start-again.md) have the figures.

## Borrowed events

| Option | Verdict |
|---|---|
| Refuse watches until the first file | Simplest, and allowed. But a replica that swaps has a file, and 494 of those had a voter send 645 MB/s. Not built |
| One set of keys for the hub, and every excerpt is void when a watcher adds to it | Any new watcher would throw away a backlog, and with it the lender's view, which keeps a compaction off. Not built |
| New watchers wait for the next request, as those outside a partial replica's prefixes do | They would wait on a peer that has stopped, though the file could serve them. Not built |
| **Each excerpt keeps the keys that it was asked for** | Chosen. A new watcher drops only those that lack its keys and reach its first revision, so a watch from now leaves a backlog alone |

Releases 5 and 6 already filter by keys, for partial replicas. A lender that did not would only send too much. So no mix of builds can skip an event.

- **A steady stream of new keys** could spoil every request. After 100 ms of that, one asks for all keys.
- **The keys take at most 2 KiB,** and are cut to prefixes to fit. A thousand keys, sent a hundred times a second, would outweigh the events. With over 4,096 watchers a hub asks for everything, so the fleets' voters do as before.
- **Borrowers ask a hundred times a second,** even with no watcher. A longer pause after an empty answer would not help a crowd that watches one busy key, and would delay every quiet watcher. So the lender makes them take turns, which also binds old builds.

## Stand-ins

I had expected borrowing to be all, as the first run's author had. On 100 machines the new build then stalled worse than the old.

| Option | Verdict |
|---|---|
| Space out each replica's rounds | The voters' work still grows with the crowd |
| Take no stand-in while appointments are far off | All or nothing at the voters. And a replica lower down has no queue until it is asked a hundred times a second, so the whole crowd would land on the first few |
| **A stand-in has places,** as an upstream has | Chosen: eight a core. With 16, failed writes went from 82% to 0.5% |

The price is that most of a large crowd refuse their clients until they have a place. They fail `/readyz` meanwhile in any case.

## Partial replicas

If they simply shared the fan-out, those that start first would leave whole replicas no donor. So whole ones always get in, and the newest partial ones are told to leave.

The first rule (d3b03d9a) kept 64 a core everywhere, and gave a whole replica a third of a core's room. It sent 280 from voters with time to spare to machines that had none, and was slower than the old build. Now a whole replica takes the room of four, and a read replica has twelve a core.

## Questions

57ab983d gave an appointment to every replica that was declined, 1 ms apart. It had shown no gain, and was taken out. Appointments 10 ms apart now go to those that must wait in any case: for a file, or for room.

That bounds only the searches of those that wait, and only at the voters. On 500 machines the one-core replicas at the top were each asked 100 to 260 times a second, and the tree did not settle.

| Option | Verdict |
|---|---|
| Appointments for every search, as in 57ab983d but further apart | A replica whose upstream has failed would wait behind the crowd. And a search that succeeds keeps no appointment, as 13,500 did |
| Acks tell the voters who has room, and a search goes straight there | Probably the best, since a search would take two questions. It is a new protocol, and was not built |
| **An upstream names each downstream to at most twenty searches a second** | Chosen. It needs nothing of old builds. Those with no feed come first, and get one name each. On 244 machines, 240 whole replicas were ready at a time when 75 had been |
