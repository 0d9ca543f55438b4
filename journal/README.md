# Journal

Why Swapline is built as it is, and what was tried and failed. Figures are from when an entry was written. The current ones are in [the manual](../docs/performance.md).

| Where | What |
|---|---|
| [status.md](status.md) | Where the work stands, and what was last checked |
| [decisions/](decisions/README.md) | Each key decision with its options and numbers, by area |
| [measurements/](measurements/README.md) | Runs of whole builds |
| [reviews/](reviews/README.md) | Model-made reviews of the design, code, tests and manual |
| [bugs/](bugs/README.md) | Each bug, by cause |

A line under each entry's title gives its status: current, open, fixed, or replaced by a later entry. A replaced bug is one that a later mechanism answers in place of its own fix.
A new entry needs that line, and a row in its folder's `README.md`.

## Read these first

| Entry | About |
|---|---|
| [research](decisions/development/research.md) | What public failures and raft's contract taught before any code |
| [swap-backend](decisions/swap/swap-backend.md) | Replacing a file while it is in use |
| [pulling-the-file](decisions/swap/pulling-the-file.md) | Why the lagging replica fetches from a follower |
| [read-rounds](decisions/reads/read-rounds.md) | How a read is proved linearizable |
| [lagging-watchers](decisions/watches/lagging-watchers.md) | Borrowing events from a peer |
| [extents](decisions/storage/extents.md) | The storage engine that replaced bbolt |
| [jobs](decisions/writes/jobs.md) | A large command in short steps |
| [epochs](decisions/membership/epochs.md) | Telling two histories apart |
| [store-id](decisions/membership/store-id.md) | One decision for every start |
| [one-route-one-verdict](decisions/failover/one-route-one-verdict.md) | What a replica does when it is cut off |
| [simulator](decisions/development/simulator.md) | A whole cluster on a virtual clock |
| [toward-250000](measurements/toward-250000.md) | The three fleets at full size, and what still gives way |
