# Watches

Delivering events to many watchers, also at a lagging replica.

| Entry | About | Status |
|---|---|---|
| [lagging-watchers](lagging-watchers.md) | Borrowing events from a peer, against moving them or waiting | current |
| [the-return](the-return.md) | Making up a returning replica's missed events: the shelf, and a lender on several cores | current |
| [a-read-ahead-that-leaked](a-read-ahead-that-leaked.md) | Why a backlog was slow with real values: excerpts that the log overtook, and buffers of a millisecond | current |
| [one-large-backlog](one-large-backlog.md) | Why one watcher of everything was late after a return: the load generator, and then the line. Referrals | current |
| [watch-design](watch-design.md) | One cursor for each watcher, and one goroutine for them all | replaced in part |
| [watch-groups](watch-groups.md) | Groups of like watchers, a few senders and turns for requests, in place of a sharded hub | current |
| [gathering-late-watchers](gathering-late-watchers.md) | Why a return sometimes took 4 s: the order of passes, a pacer, compressed excerpts, and previews beside a hot key | current |
| [watchers-at-scale](watchers-at-scale.md) | Cohorts, shared chunks of events, and a peer that streams events and checks rights | current |
| [watches-and-rights](watches-and-rights.md) | Ending a watch so that its client notices, and a user and a role for each of 40,000 machines | current |
| [cost-of-events](cost-of-events.md) | The cost of sending events, and two things not built | current |
| [idle-progress](idle-progress.md) | Progress for idle watchers | current |
| [sharing-the-link](sharing-the-link.md) | Sharing the link between events and replies | current |
