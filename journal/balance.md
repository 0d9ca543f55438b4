# Evening out watches, and zones

A rolling restart left five replicas with 377, 275, 225, 123 and 0 of 1,000 watches, for good. [docs/scaling.md](../docs/scaling.md#balance) has the rules.

## Who decides

Each replica, for itself. A move keeps the total, so a stale mean is still right, and a replica's own count is fresh: it cannot shed past the mean. A leader that handed out orders would gain nothing,
since no server can choose where a client resumes.

The mean is not enough. With 240, 240, 240, 240 and 40, nobody is more than a fifth above it. So a tally also has the least, and all above the mean shed while one is starved.

Members poll each other. Read replicas do not know each other, so counts go up the tree in the acks that already flow each second, and come down in the beats.

## Clients that come back

A server cannot tell how many endpoints a client has, and a stream has no identity across a move. These were weighed, and only the last was built:

- Spare a connection for a while after each move. A client with many streams on one connection then moves one in each pause.
- Spare it only if a stream comes straight back. Clients that know two crowded replicas then bounce between them for ever.
- Move only the streams that a connection had when it first lost one. Each moves once at most, in both cases. The record lasts an hour, or a day if a stream came straight back.

Keep-alive streams are not moved. The members are one group whatever their zones, so clients that know only some of them are moved up to once an hour, in vain.

## Measured

Five voters, and 1,000 of etcd's Go clients with all five endpoints, each watching a key that was written once a second. The machine was shared.

| Run | After the restarts | Later | Moves | Missed events |
|---|---|---|---|---|
| Off | 363, 298, 223, 116, 0 | The same after 90 s | 0 | 0 of 110,000 |
| On | 383, 261, 231, 125, 0 | 216, 204, 208, 201, 171 after 60 s | 831 | 0 of 110,000 |
| On, beside 20,000 reads and 2,000 writes a second and 100 more watches | 375, 288, 212, 125, 0 | 230, 240, 222, 221, 187 after 60 s | 787 | 0 of 158,000 |

It takes four moves for each stream that the empty replica gains, since a moved stream lands anywhere.

With no other load, the five together used 1.36 to 1.41 CPU seconds in each 10 s while moving, and 1.28 to 1.38 after. So moves cost too little to see. The cluster beside it, with balancing off, used 1.08 to 1.21, though only
four of its replicas had watchers. I took the difference for the polls, and made an even group poll every 4 s in place of every second. Two even clusters side by side then used 5.15 s with balancing and 5.06 s without, in 50 s: 1.8% of an almost idle cluster.
Under load, the machine's noise (12 to 36 s in each 10 s, with nothing moving) hid any cost.

With nothing to move, read replicas built just before and just after the change ran side by side, under 6,000 writes and 6,000 reads a second each. In three runs of 12 s they used 11.81 and 11.60, 11.68 and 11.88, and 11.24 and 11.37 CPU seconds.

## Zones

Preferring a near upstream is not enough: replicas that start together each attach to a voter before the others exist, and never look again. So one that is fed from outside keeps looking. Two of those
could move under each other at once. The cycle would be noticed, but both would lose their feed. Ordering them by depth and then ID prevents it. By ID alone, a replica that hangs below its zone's other inlet, by way of a third zone, could neither move nor be moved under.

The tallies already say which subtrees hold which zones, so a search goes down only those branches. After losing its upstream a replica takes any other first, as a second search would add to the time that its reads wait.

With three voters in two zones and eleven read replicas in four, the log crosses to read replicas twice, once for each zone without a voter. That is the test; no run had real distances, or more replicas.
