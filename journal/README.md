# Journal

One entry for each key decision: the problem, the options with their numbers, and what failed. Figures here are from when
an entry was written. The current ones are in [docs/performance.md](../docs/performance.md).

## Start here

| Entry | About |
|---|---|
| [research](research.md) | What public failures, raft's contract and early measurements taught before any code |
| [known-failures](known-failures.md) | 35 failures of similar systems, each with the test or the reason that rules it out |

## The swap and the file

| Entry | About |
|---|---|
| [swap-backend](swap-backend.md) | One view and one writer a file, so that the three classic failures cannot arise |
| [extents](extents.md) | Replacing bbolt with a tree that writes each megabyte once. The entries on deferring, sparing and pacing describe the engine that it replaced |
| [pulling-the-file](pulling-the-file.md) | Why the lagging replica fetches from a follower, and the leader pushes nothing |
| [transfer](transfer.md) | Compression, skipping free pages, and pacing |
| [resuming-transfers](resuming-transfers.md) | Limits that ended slow transfers, and going on after a broken link |
| [large-file-swap](large-file-swap.md) | Why the swap failed with a large file: compaction, not the transfer |
| [deferring-scattered-changes](deferring-scattered-changes.md) | Writing a third of the index's pages, and the flush period |
| [file-layout](file-layout.md) | Two layouts of keys and history, with the index in the file |
| [sparing-sparse-leaves](sparing-sparse-leaves.md) | Compaction leaves garbage whose removal frees no page: half the disk writes, for a longer transfer |
| [pacing-the-sweep](pacing-the-sweep.md) | Spreading compaction's scattered writes, a disk that stalls on them, and files that grew with each restart |
| [pins-and-cold-files](pins-and-cold-files.md) | Bounding long readers, and surviving a file that is not in memory |
| [believing-damage](believing-damage.md) | Lost writes, failed syncs and I/O errors: checking a file before it is used, and a scrub that adds up |
| [lagging-watchers](lagging-watchers.md) | Borrowing events from a peer, against moving them or waiting |
| [one-present](one-present.md) | Keeping a lagging replica from going back on what it has shown; health checks; one read path |

## Consensus

| Entry | About |
|---|---|
| [raft-log](raft-log.md) | Why the log is our own, cheap syncs, and telling a torn tail from damage |
| [applying-before-the-sync](applying-before-the-sync.md) | Keeping one slow disk from stalling its replica's reads |
| [read-rounds](read-rounds.md) | Four ways to find a read index, and why a one-round-trip poll won |
| [catching-up-from-the-log](catching-up-from-the-log.md) | Refilling a follower with old entries without holding up anybody else |
| [write-window](write-window.md) | Why writes wait outside the log under overload |
| [write-latency](write-latency.md) | Where a write's time goes, staggered flushes, and what did not help |
| [write-waits](write-waits.md) | How long a write waits for company, and an overlay that a batch does not copy |
| [idle-cost](idle-cost.md) | What wakes an idle replica |
| [failover](failover.md) | Quick elections without a short timeout: after a crash, after silence, and on slow disks |
| [one-judge](one-judge.md) | Who is fit: stalls timed against the quickest voter, and lag measured in time |
| [doubted-disks](doubted-disks.md) | How an empty, old or damaged disk is noticed and healed |
| [audit-witnesses](audit-witnesses.md) | Why a copy and its donor are one vote, and mixed builds only report |
| [bounded-entries](bounded-entries.md) | Committed entries that would kill every replica, and where each is stopped |
| [long-commands](long-commands.md) | Deleting millions of keys in bounded memory, while reads go on |
| [one-history](one-history.md) | Listening before founding, which disks may be ranked or deleted, and telling a copy from a remount |
| [finding-members](finding-members.md) | One dial that tries every way to a member, and limits that follow the round trip |
| [changing-voters](changing-voters.md) | An empty entry before a change of voters, and another before it is reported |
| [which-cluster-to-follow](which-cluster-to-follow.md) | The evidence on which a read replica changes cluster |
| [peer-transport](peer-transport.md) | Frames on a socket, and calls that say whether they ran |
| [full-network](full-network.md) | What a saturated network did to reads and leases, and how the cluster now rides it out |
| [read-replica-tree](read-replica-tree.md) | A tree of read replicas, against raft learners |
| [busy-and-frozen-upstreams](busy-and-frozen-upstreams.md) | Rounds that skip a busy inner replica, leaving a silent one early, and packed feeds |
| [many-machines](many-machines.md) | The tree and dense hosts on 115 machines: the read curve, crowds, repair and faults |
| [a-thousand-machines](a-thousand-machines.md) | 984 machines and 3,215 replicas under faults, and the read curve again |
| [small-read-replicas](small-read-replicas.md) | Why 200 one-core read replicas collapsed: fan-out by cores, timed beats and a second thread |

## Clients

| Entry | About |
|---|---|
| [grpc-front-end](grpc-front-end.md) | Tuned grpc-go against a small server of our own |
| [wake-ups](wake-ups.md) | Why thread wake-ups were the CPU cost, and how requests are gathered |
| [overload](overload.md) | Which calls are refused first, and how overload is seen |
| [waits-follow-the-load](waits-follow-the-load.md) | When reads wait for company, answering on the poller, and where a read's CPU goes |
| [one-admission-table](one-admission-table.md) | Classes and ages in place of laps and lines, the suite of overloads, and what refusing reads costs |
| [one-budget](one-budget.md) | One fair memory budget, and lists that are never whole in memory |
| [reads-first](reads-first.md) | Why reads waited in Go's run queue on a short processor, and how other work gives way |
| [crowds-of-readers](crowds-of-readers.md) | Where the time went with 20,000 reads in flight: forwarding, and the load generator |
| [tuning-the-runtime](tuning-the-runtime.md) | One poller, quiet system calls, the collector's pace and the number of processors |
| [watch-design](watch-design.md) | One cursor for each watcher, and one goroutine for them all |
| [leases](leases.md) | Renewals in the log, and timers on a clock that can stop |
| [keep-alives-under-trouble](keep-alives-under-trouble.md) | Credentials in the log, answers ahead of a busy applier, and a clock that gives time back |
| [watchers-at-scale](watchers-at-scale.md) | Cohorts, shared chunks of events, and a peer that streams events and checks rights |
| [watches-and-rights](watches-and-rights.md) | Ending a watch so that its client notices, and a user and a role for each of 40,000 machines |
| [peers-and-clients](peers-and-clients.md) | Keeping a client's certificate, and other local users, off the peer port |
| [auth-tokens](auth-tokens.md) | Tokens as replicated sessions, their clock, and permissions that need nothing rebuilt after a swap |
| [matching-etcd](matching-etcd.md) | Which of etcd's oddities are copied, and which are not |

## Operations

| Entry | About |
|---|---|
| [configuration](configuration.md) | etcd's names, with nothing ignored in silence |
| [cluster-version](cluster-version.md) | Rolling upgrades, and making the first release say why it is kept out |
| [history-and-quota](history-and-quota.md) | Giving up the oldest history by the file's growth |
| [the-first-seconds](the-first-seconds.md) | Just after a start: page faults on a cold file, a leader that is soon back, and a crowd that reconnects |
| [backup-and-import](backup-and-import.md) | The backup format, and importing from etcd |
| [unsafe-defaults](unsafe-defaults.md) | Revisions after a restore, unchecked keep-alives, and local users on the peer port |

## Measuring and checking

| Entry | About |
|---|---|
| [benchmark-method](benchmark-method.md) | A fair, open-loop load that checks every answer |
| [scenes](scenes.md) | Ten kinds of trouble as flags of one benchmark |
| [every-feature-beside-etcd](every-feature-beside-etcd.md) | Sixteen features timed beside etcd |
| [beside-the-first-release](beside-the-first-release.md) | Every run of the reworked server beside the first release, etcd and ZooKeeper |
| [first-release-figures](first-release-figures.md) | The first release's figures, with separate machines and an hour of load |
| [baseline](baseline.md) | The final code beside the baseline commit and etcd |
| [checker](checker.md) | Checking a whole history without a search |
| [crash-points](crash-points.md) | Cutting the power at any disk step, without root |
| [test-changes](test-changes.md) | Each change to a fault test, checked for strictness |
| [design-review](design-review.md) | Four independent reviews of the design, its assumptions and the manual, and what stands |
| [promise-check](promise-check.md) | Every promise listed afresh, and the final runs under faults |

## Bugs

| Entry | About |
|---|---|
| [bugs-backend](bugs-backend.md) | The backend and the transfer |
| [bugs-state](bugs-state.md) | The state machine |
| [bugs-consensus](bugs-consensus.md) | Consensus, the store and read replicas, found by reading |
| [bugs-read-replicas](bugs-read-replicas.md) | The tree of read replicas, found by runs |
| [bugs-api](bugs-api.md) | The client API, watches and leases |
| [bugs-watch](bugs-watch.md) | Watchers left silent, moved without need, and a slow replay |
| [bugs-rpc](bugs-rpc.md) | The gRPC server |
| [bugs-operations](bugs-operations.md) | Settings, status, packaging and outside clients |
| [bugs-disk](bugs-disk.md) | Found by crash points |
| [bugs-faults](bugs-faults.md) | Found by torture runs and fault scenarios |
| [bugs-benchmark](bugs-benchmark.md) | The benchmark and the cluster launcher |
