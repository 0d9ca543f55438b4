# Journal

One entry for each key decision: the problem, the options with their numbers, and what failed. Figures here are from when
an entry was written. The current ones are in [docs/performance.md](../docs/performance.md).

## Start here

| Entry | About |
|---|---|
| [status](status.md) | Where the work stands: what is open, and what was last checked |
| [toward-250000](toward-250000.md) | The three fleets at full size, build by build, and what still gives way |
| [fleets-on-separate-machines](fleets-on-separate-machines.md) | The three fleets on five voters in three zones, and on small read replicas |
| [research](research.md) | What public failures, raft's contract and early measurements taught before any code |
| [known-failures](known-failures.md) | 35 failures of similar systems, each with the test or the reason that rules it out |

## The swap and the file

| Entry | About |
|---|---|
| [swap-backend](swap-backend.md) | One view and one writer a file, so that the three classic failures cannot arise |
| [extents](extents.md) | Replacing bbolt with a tree that writes each megabyte once. The entries on deferring, sparing and pacing describe the engine that it replaced |
| [lookups](lookups.md) | A hash index for each cached page, and a cache that follows the load |
| [parallel-flush](parallel-flush.md) | Cleaning beside the flusher, and trading room in the file for bytes written |
| [pulling-the-file](pulling-the-file.md) | Why the lagging replica fetches from a follower, and the leader pushes nothing |
| [a-swap-that-ends](a-swap-that-ends.md) | Holding the log by the size of the file, against sending it beside the file; a file that overtakes a slow applier; the pacer and the applier's share |
| [a-large-swap](a-large-swap.md) | Giving a staged file the old one's memory, a file of 32 GB, and looking for drift |
| [sending-the-difference](sending-the-difference.md) | Filling in a snapshot from the old file, and compressing within a budget |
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
| [store-id](store-id.md) | Founding once by command, one function for every start, and which guards etcd's `new` still needs |
| [waiting-for-absentees](waiting-for-absentees.md) | Why accepted disks wait for every listed member and read replica |
| [raft-log](raft-log.md) | Why the log is our own, cheap syncs, and telling a torn tail from damage |
| [reusing-the-log](reusing-the-log.md) | Log files that are used again, `O_DIRECT`, and a start from summaries |
| [one-sync](one-sync.md) | Why one sync for a batch loses no write, what paces batches, and raft's lock |
| [sharing-the-disk](sharing-the-disk.md) | What syncs wait for in a swap; packed frames, and large writes that keep the queue short |
| [review-of-the-applier](review-of-the-applier.md) | A model-made review of the applier, the overlay and the cleaner: a stall and a leak |
| [review-of-the-log](review-of-the-log.md) | A model-made review of one sync, reused files and the codec: two faults, and what one sync risks |
| [review-of-rounds-replies-and-partial-replicas](review-of-rounds-replies-and-partial-replicas.md) | A model-made review of read rounds, rebuilt replies, quick elections and partial replicas: two small faults |
| [review-of-the-archive-and-revert](review-of-the-archive-and-revert.md) | A model-made review of continuous backup and `swapline revert` |
| [review-of-the-guard-and-migration](review-of-the-guard-and-migration.md) | A model-made review of the guard and the live migration |
| [review-of-the-swap](review-of-the-swap.md) | A model-made review of the difference, overtaking, zones and draining: three faults |
| [applying-before-the-sync](applying-before-the-sync.md) | Keeping one slow disk from stalling its replica's reads |
| [read-rounds](read-rounds.md) | Four ways to find a read index, and why a one-round-trip poll won |
| [catching-up-from-the-log](catching-up-from-the-log.md) | Refilling a follower with old entries without holding up anybody else |
| [write-window](write-window.md) | Why writes wait outside the log under overload |
| [write-latency](write-latency.md) | Where a write's time goes, staggered flushes, and what did not help |
| [write-waits](write-waits.md) | How long a write waits for company, and an overlay that a batch does not copy |
| [the-applier](the-applier.md) | From 17 µs a write to 3: a decoder, a tree for the overlay, lookups side by side, and the cache of rights |
| [idle-cost](idle-cost.md) | What wakes an idle replica |
| [failover](failover.md) | Quick elections without a short timeout: after a crash, after silence, and on slow disks |
| [one-judge](one-judge.md) | Who is fit: stalls timed against the quickest voter, and lag measured in time |
| [doubted-disks](doubted-disks.md) | How an empty, old or damaged disk is noticed and healed |
| [epochs](epochs.md) | One function compares histories, and one rule says which side of a fork goes on |
| [entry-digests](entry-digests.md) | A sum over the entries exposes a leader that was reverted with its memory |
| [proving-a-disk](proving-a-disk.md) | A counter off the volume, elections after a reboot, and why the wait cannot be shorter |
| [audit-witnesses](audit-witnesses.md) | Why a copy and its donor are one vote, and mixed builds only report |
| [bounded-entries](bounded-entries.md) | Committed entries that would kill every replica, and where each is stopped |
| [jobs](jobs.md) | Applying a large command in short steps, what reads see meanwhile, and replies from a pinned view |
| [proposing-steps](proposing-steps.md) | Pacing a job, one window for every kind of entry, held replies, and what a rolling upgrade still lacks |
| [long-commands](long-commands.md) | Deleting millions of keys in bounded memory, while reads go on |
| [one-history](one-history.md) | Listening before founding, which disks may be ranked or deleted, and telling a copy from a remount |
| [finding-members](finding-members.md) | One dial that tries every way to a member, and limits that follow the round trip |
| [changing-voters](changing-voters.md) | An empty entry before a change of voters, and another before it is reported |
| [which-cluster-to-follow](which-cluster-to-follow.md) | The evidence on which a read replica changes cluster |
| [peer-transport](peer-transport.md) | Frames on a socket, and calls that say whether they ran |
| [full-network](full-network.md) | What a saturated network did to reads and leases, and how the cluster now rides it out |
| [fate-of-a-write](fate-of-a-write.md) | Stamps, markers and plain results: what became of a write whose reply was lost |
| [the-write-path](the-write-path.md) | Writes with no goroutine, a window that follows the applier, and fewer refusals |
| [read-replica-tree](read-replica-tree.md) | A tree of read replicas, against raft learners |
| [busy-and-frozen-upstreams](busy-and-frozen-upstreams.md) | Rounds that skip a busy inner replica, leaving a silent one early, and packed feeds |
| [many-machines](many-machines.md) | The tree and dense hosts on 115 machines: the read curve, crowds, repair and faults |
| [a-thousand-machines](a-thousand-machines.md) | 984 machines and 3,215 replicas under faults, and the read curve again |
| [small-read-replicas](small-read-replicas.md) | Why 200 one-core read replicas collapsed: fan-out by cores, timed beats and a second thread |
| [partial-replicas](partial-replicas.md) | Read replicas that hold only some prefixes: effects in place of commands, and what a whole one on one core can follow |
| [huge-pages](huge-pages.md) | Merging resident memory into huge pages, and why not a lazier collector |
| [late-writes-after-a-failure](late-writes-after-a-failure.md) | What earlier faults left behind, so that a silent leader cost over a second |
| [replies-from-history](replies-from-history.md) | Any replica can give a lost reply, from a recipe and its history |
| [donor-in-the-zone](donor-in-the-zone.md) | Waiting a moment for a donor in the same zone |
| [cancel-after-begin](cancel-after-begin.md) | Why one of gRPC's interop cases was replaced, and a check of that |
| [riding-out-failures](riding-out-failures.md) | The scenes and simulator cases for a leader's, a zone's and a restart's failures, and what they found |
| [placement](placement.md) | Zones, the preferred leader, draining, and one census for discovery and balance |

## Clients

| Entry | About |
|---|---|
| [gateway](gateway.md) | JSON calls with no socket and no identity; locks in the server; profiles of clients |
| [grpc-front-end](grpc-front-end.md) | Tuned grpc-go against a small server of our own |
| [wake-ups](wake-ups.md) | Why thread wake-ups were the CPU cost, and how requests are gathered |
| [overload](overload.md) | Which calls are refused first, and how overload is seen |
| [waits-follow-the-load](waits-follow-the-load.md) | When reads wait for company, answering on the poller, and where a read's CPU goes |
| [cost-of-a-read](cost-of-a-read.md) | Pipelined reads, change by change, and why the poller still pauses for 1 ms |
| [whose-delay](whose-delay.md) | Telling the load generator's delay from the servers' in a crowd, and what logins, TLS and overloads cost |
| [after-a-power-cut](after-a-power-cut.md) | Why a fleet's reads waited seconds after a power cut, and what is left |
| [where-reads-wait](where-reads-wait.md) | What made the direct fleet's reads late, cheaper lists and lookups, and the paces and priorities that did not help |
| [small-lists](small-lists.md) | Lists that wait without a goroutine and share calls to a peer, and asking a second peer beside a halting one |
| [one-admission-table](one-admission-table.md) | Classes and ages in place of laps and lines, the suite of overloads, and what refusing reads costs |
| [one-budget](one-budget.md) | One fair memory budget, and lists that are never whole in memory |
| [reads-first](reads-first.md) | Why reads waited in Go's run queue on a short processor, and how other work gives way |
| [crowds-of-readers](crowds-of-readers.md) | Where the time went with 20,000 reads in flight: forwarding, and the load generator |
| [tuning-the-runtime](tuning-the-runtime.md) | One poller, quiet system calls, the collector's pace and the number of processors |
| [the-return](the-return.md) | Making up a returning replica's missed events: the shelf, and a lender on several cores |
| [late-reads-after-a-return](late-reads-after-a-return.md) | Why every replica's reads were late in the second after a return, and why missed events now go before the file |
| [watch-design](watch-design.md) | One cursor for each watcher, and one goroutine for them all |
| [leases](leases.md) | Renewals in the log, and timers on a clock that can stop |
| [clients-in-the-dark](clients-in-the-dark.md) | Why only a client's own pings save its lease when a zone goes silent |
| [lease-clock](lease-clock.md) | A clock that always gains, a grace in place of a slowdown, and mass expiries |
| [one-route-one-verdict](one-route-one-verdict.md) | Relays for every call, one table of what a replica does with a call, and five ways to lose a short lease |
| [short-lease-budget](short-lease-budget.md) | Asking a relay and moving a holder by the time that its lease has left |
| [cheap-keep-alives](cheap-keep-alives.md) | Renewals that write nothing, and why a starved leader lost short leases |
| [borrowed-timers](borrowed-timers.md) | Why abandoned leases ended a TTL late when the lead returned to a voter, and how it now learns their ages |
| [keep-alives-under-trouble](keep-alives-under-trouble.md) | Credentials in the log, answers ahead of a busy applier, and a clock that gives time back |
| [watch-groups](watch-groups.md) | Groups of like watchers, a few senders and turns for requests, in place of a sharded hub |
| [gathering-late-watchers](gathering-late-watchers.md) | Why a return sometimes took 4 s: the order of passes, a pacer, compressed excerpts, and previews beside a hot key |
| [watchers-at-scale](watchers-at-scale.md) | Cohorts, shared chunks of events, and a peer that streams events and checks rights |
| [watches-and-rights](watches-and-rights.md) | Ending a watch so that its client notices, and a user and a role for each of 40,000 machines |
| [peers-and-clients](peers-and-clients.md) | Keeping a client's certificate, and other local users, off the peer port |
| [auth-tokens](auth-tokens.md) | Tokens as replicated sessions, their clock, and permissions that need nothing rebuilt after a swap |
| [matching-etcd](matching-etcd.md) | Which of etcd's oddities are copied, and which are not |

## Operations

| Entry | About |
|---|---|
| [the-manual](the-manual.md) | Runbooks, a glossary and a generated index of tests, and which recoveries were run |
| [first-use](first-use.md) | A model-made trial of the manual by a newcomer: what worked, what confused and what was mended |
| [lease-hold](lease-hold.md) | Holding leases when a fleet falls silent, with keep-alives that write nothing |
| [containing-a-client](containing-a-client.md) | Denied writes out of the log, telling a flood from a load, quotas, rates and `top` |
| [configuration](configuration.md) | etcd's settings, with nothing ignored in silence, and the checks before a move |
| [cluster-version](cluster-version.md) | Rolling upgrades, and making the first release say why it is kept out |
| [upgrade-rule](upgrade-rule.md) | Running beside one release only, opening the data of all, and holding the version |
| [history-and-quota](history-and-quota.md) | Giving up the oldest history by the file's growth |
| [the-first-seconds](the-first-seconds.md) | Just after a start: page faults on a cold file, a leader that is soon back, and a crowd that reconnects |
| [backup-and-import](backup-and-import.md) | The backup format, and importing from etcd |
| [going-back](going-back.md) | Exporting to etcd, from the state that a restore would build |
| [archive](archive.md) | Continuous backup: closed files, eras, and telling a short copy from a whole one |
| [revert](revert.md) | Undoing a bad write as a client; the times of revisions |
| [standby-region](standby-region.md) | A planned switch as changes of members, a forced one as `accept`, and who yields |
| [review-of-the-standby-region](review-of-the-standby-region.md) | A model-made review: five faults, two unsteady tests, and the pause measured |
| [live-migration](live-migration.md) | Following a running etcd, the fence and the cut; settable request limits |
| [on-kubernetes](on-kubernetes.md) | Founding once under a StatefulSet, an image built without an engine, and what was not run |
| [unsafe-defaults](unsafe-defaults.md) | Revisions after a restore, unchecked keep-alives, and local users on the peer port |

## Measuring and checking

| Entry | About |
|---|---|
| [benchmark-method](benchmark-method.md) | A fair, open-loop load that checks every answer |
| [scenes](scenes.md) | Ten kinds of trouble as flags of one benchmark |
| [three-fleets](three-fleets.md) | Measuring the machines held, what gives way first in each fleet, and the generator's own limits |
| [late-generator](late-generator.md) | Why the load generator collapsed once it was late, whose fault a lost lease is, and what a worker costs |
| [every-feature-beside-etcd](every-feature-beside-etcd.md) | Sixteen features timed beside etcd |
| [features-beside-the-third-release](features-beside-the-third-release.md) | The same after jobs and huge pages: two slowdowns mended, and what bounds the rest |
| [beside-the-first-release](beside-the-first-release.md) | Every run of the reworked server beside the first release, etcd and ZooKeeper |
| [first-release-figures](first-release-figures.md) | The first release's figures, with separate machines and an hour of load |
| [baseline](baseline.md) | The final code beside the baseline commit and etcd |
| [checker](checker.md) | Checking a whole history without a search |
| [simulator](simulator.md) | A whole cluster on a virtual clock: what it found, and which planted bugs it catches |
| [crash-points](crash-points.md) | Cutting the power at any disk step, without root |
| [splitting-by-owner](splitting-by-owner.md) | Making `replica` only wire, gathering time limits, and what was left large |
| [test-changes](test-changes.md) | Each change to a fault test, checked for strictness |
| [test-changes-version-4](test-changes-version-4.md) | The tests that changed with cluster version 4, checked for strictness |
| [design-review](design-review.md) | Four independent reviews of the design, its assumptions and the manual, and what stands |
| [review-of-watches-and-reads](review-of-watches-and-reads.md) | A model-made review of watch groups, the shelf and the read path |
| [review-of-leases-and-writes](review-of-leases-and-writes.md) | A model-made review of stamps, the fate of writes and the code for upgrades |
| [breaking-jobs](breaking-jobs.md) | A model-run test of jobs and leases on real processes, and what the writes that wait for a job did to other calls |
| [breaking-identity](breaking-identity.md) | A model-run test of proofs, epochs and the store ID on real processes, and its five finds |
| [promise-check](promise-check.md) | Every promise listed afresh, and the final runs under faults |
| [review-of-changed-tests](review-of-changed-tests.md) | A model-made review of every changed test and gate: what was restored, and what was accepted |
| [review-of-packing-and-pacing](review-of-packing-and-pacing.md) | A model-made review of packed frames, paced backlogs, previews and changed tests: three faults and a lost warning |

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

## Bugs found in the second release

One entry for each bug, fixed or open. The `leads-` entries have what was suspected, and did not show or was left.

| Entry | About |
|---|---|
| [unreleased-work](unreleased-work.md) | The work that was taken out, and which of its fixes came back |
| [cost-of-the-fixes](cost-of-the-fixes.md) | The full load, beside the second release |
| [contradictions](contradictions.md) | How each of 24 contradictions in the documents was settled |
| [lease-stream-promises](lease-stream-promises.md) | Whether the early move and the detour of keep-alive streams keep their promises |
| [bug-absent-replica-contests-a-reused-machine](bug-absent-replica-contests-a-reused-machine.md) | A replica that missed a removal stopped the store that had reused the machine |
| [bug-absent-undialled-voter](bug-absent-undialled-voter.md) | A voter that missed healings, and cannot be dialled, does not link to the new disks |
| [bug-absent-voter-ignores-new-voters](bug-absent-voter-ignores-new-voters.md) | A voter that missed changes of members could not use the new voters |
| [bug-accept-fails-on-a-mounted-log](bug-accept-fails-on-a-mounted-log.md) | `accept` failed if the log's folder was a mount point |
| [bug-accept-ignores-a-read-replica-that-is-ahead](bug-accept-ignores-a-read-replica-that-is-ahead.md) | `accept` goes on without writes that a read replica has |
| [bug-accept-picks-a-side-of-a-rollback-in-one-directory](bug-accept-picks-a-side-of-a-rollback-in-one-directory.md) | `accept` picked a side of a rollback within one directory |
| [bug-accept-picks-a-side-of-a-rollback](bug-accept-picks-a-side-of-a-rollback.md) | `accept` picked a side of a rollback |
| [bug-accept-prefers-an-uncommitted-term](bug-accept-prefers-an-uncommitted-term.md) | `accept` preferred a later term to a committed write |
| [bug-accept-ranks-disks-that-were-in-dispute](bug-accept-ranks-disks-that-were-in-dispute.md) | `accept` let the wrong side of a dispute win |
| [bug-accept-takes-the-older-copy](bug-accept-takes-the-older-copy.md) | `accept` took the older of two disks in a directory |
| [bug-accepted-empty-disks-found-an-empty-cluster](bug-accepted-empty-disks-found-an-empty-cluster.md) | Accepted disks that were all empty founded an empty cluster |
| [bug-accepted-founder-ignores-newer-disks](bug-accepted-founder-ignores-newer-disks.md) | An accepted voter founded alone, beside newer accepted disks |
| [bug-accepted-read-replica-does-not-call](bug-accepted-read-replica-does-not-call.md) | An accepted read replica did not always stop a founding without its writes |
| [bug-applied-write-passes-for-refused](bug-applied-write-passes-for-refused.md) | An applied write could get the code of a refused one |
| [bug-backup-expires-a-transfer](bug-backup-expires-a-transfer.md) | A slow backup ended a transfer |
| [bug-binary-list-after-pem-skipped](bug-binary-list-after-pem-skipped.md) | A revocation list in DER form after one in PEM was skipped |
| [bug-blank-file-restores-an-empty-store](bug-blank-file-restores-an-empty-store.md) | Restoring a blank storage file founded an empty store |
| [bug-busy-read-replica-keeps-a-cut-off-upstream](bug-busy-read-replica-keeps-a-cut-off-upstream.md) | A busy read replica kept an upstream that was cut off |
| [bug-busy-read-replica-keeps-a-dead-upstream](bug-busy-read-replica-keeps-a-dead-upstream.md) | A busy read replica kept a dead upstream |
| [bug-busy-read-replica-keeps-a-silent-upstream](bug-busy-read-replica-keeps-a-silent-upstream.md) | A busy read replica kept a silent upstream |
| [bug-cancelled-piece-loses-a-second-release-pin](bug-cancelled-piece-loses-a-second-release-pin.md) | A scan lost its pin when a peer of the second release halted |
| [bug-cleaner-on-a-crowded-disk](bug-cleaner-on-a-crowded-disk.md) | On a crowded disk the cleaner could take the last room, and a failed defragmentation went on |
| [bug-cleaner-takes-late-enospc-for-its-own](bug-cleaner-takes-late-enospc-for-its-own.md) | The cleaner committed a write that a full disk had dropped |
| [bug-client-that-is-sent-away-waits-for-reads](bug-client-that-is-sent-away-waits-for-reads.md) | A client that is sent away from its only endpoint waits for reads |
| [bug-client-with-password-stays-at-cut-off-endpoint](bug-client-with-password-stays-at-cut-off-endpoint.md) | A client with a password never left the cut-off one of two endpoints |
| [bug-clone-with-memory-keeps-its-id](bug-clone-with-memory-keeps-its-id.md) | A voter cloned with its memory ran beside the original |
| [bug-cloned-blank-disks-share-an-id](bug-cloned-blank-disks-share-an-id.md) | Blank disks from one image shared an ID |
| [bug-compaction-revision-below-the-floor](bug-compaction-revision-below-the-floor.md) | A watcher was told a compaction revision below the floor |
| [bug-concession-outlives-its-dispute](bug-concession-outlives-its-dispute.md) | A concession outlived its dispute |
| [bug-connections-keep-old-revocation-lists](bug-connections-keep-old-revocation-lists.md) | Open connections kept every replaced revocation list in memory |
| [bug-copied-file-lacks-the-log](bug-copied-file-lacks-the-log.md) | The manual's copy of a leaderless replica lacked its last writes |
| [bug-copies-are-a-majority-in-an-upgrade](bug-copies-are-a-majority-in-an-upgrade.md) | A wrong voter and its copy served during an upgrade |
| [bug-counts-in-a-write-stop-reads](bug-counts-in-a-write-stop-reads.md) | Counts at a past revision inside a write stopped all reads |
| [bug-crowd-cuts-short-a-downstreams-reads](bug-crowd-cuts-short-a-downstreams-reads.md) | A crowd at a voter had its read replicas refuse reads early |
| [bug-crowd-reads-its-own-tails](bug-crowd-reads-its-own-tails.md) | Watchers that got a large revision together stopped sharing it |
| [bug-crowd-waits-over-500ms](bug-crowd-waits-over-500ms.md) | A crowd's reads wait over 500 ms in a swap |
| [bug-cut-chain-replaces-a-good-one](bug-cut-chain-replaces-a-good-one.md) | A chain that was cut short replaced the good one |
| [bug-cut-off-replica-ends-streams-too-soon](bug-cut-off-replica-ends-streams-too-soon.md) | A cut-off replica ended streams sooner than promised |
| [bug-damaged-last-batch-taken-for-torn](bug-damaged-last-batch-taken-for-torn.md) | Damage to the log's last batch passed for a torn write |
| [bug-defrag-leaves-a-purged-value](bug-defrag-leaves-a-purged-value.md) | A defragmentation could report success and leave a compacted value |
| [bug-dispute-and-a-voter-that-needs-a-file](bug-dispute-and-a-voter-that-needs-a-file.md) | A dispute never ended if the third voter needed a file |
| [bug-dispute-refuses-removals](bug-dispute-refuses-removals.md) | A member could not be removed during a dispute |
| [bug-distant-peer-taken-for-silent](bug-distant-peer-taken-for-silent.md) | A distant peer that was slow to list was taken for silent |
| [bug-empty-host-joins-another-store](bug-empty-host-joins-another-store.md) | Under `swapline host`, an empty disk joined another store |
| [bug-ended-token-opens-a-watch-at-a-cut-off-replica](bug-ended-token-opens-a-watch-at-a-cut-off-replica.md) | A token that had ended opened a lasting watch at a replica that was cut off |
| [bug-ended-token-opens-a-watch-at-a-late-replica](bug-ended-token-opens-a-watch-at-a-late-replica.md) | A token that had ended opened a lasting watch at a voter that heard late |
| [bug-errors-name-a-temporary-file](bug-errors-name-a-temporary-file.md) | Disk errors named a temporary file that was gone |
| [bug-expired-server-certificate](bug-expired-server-certificate.md) | `serve --check` passed an expired certificate |
| [bug-expired-token-ends-nodes-open-watches](bug-expired-token-ends-nodes-open-watches.md) | A new watch with an expired token ends a Node client's open watches |
| [bug-failed-replica-waits-for-its-log](bug-failed-replica-waits-for-its-log.md) | A replica that had failed did not exit while nothing read its log |
| [bug-failed-restore-then-empty-store](bug-failed-restore-then-empty-store.md) | A start after a failed restore founded an empty store |
| [bug-few-descriptors-raise-no-alert](bug-few-descriptors-raise-no-alert.md) | Under a low open-file limit, clients were refused with no alert |
| [bug-file-does-not-shrink-behind-large-value](bug-file-does-not-shrink-behind-large-value.md) | A large value at the end kept the file from shrinking |
| [bug-finished-scan-keeps-its-pin](bug-finished-scan-keeps-its-pin.md) | A finished scan of the second release kept its pin at a newer peer |
| [bug-first-login-waits-for-a-long-write](bug-first-login-waits-for-a-long-write.md) | A holder with no live token could not log in during a long write |
| [bug-first-voter-reverted-to-before-its-upgrade](bug-first-voter-reverted-to-before-its-upgrade.md) | A first voter that was reverted to before its upgrade kept its own history |
| [bug-fleet-queues-at-first-restart-after-upgrade](bug-fleet-queues-at-first-restart-after-upgrade.md) | A fleet with passwords queued for bcrypt at the first restart after an upgrade |
| [bug-forecast-header-after-a-restart](bug-forecast-header-after-a-restart.md) | After a restart in a long write, a keep-alive's header is below what its replica had shown |
| [bug-forwarded-lists-escape-the-budget](bug-forwarded-lists-escape-the-budget.md) | A lagging replica took in sorted lists that it had no room for |
| [bug-forwarded-scan-ignores-own-file](bug-forwarded-scan-ignores-own-file.md) | A scan that began at a peer ignored its replica's own file |
| [bug-forwarded-scan-lost-in-a-short-cut](bug-forwarded-scan-lost-in-a-short-cut.md) | A short cut ended forwarded scans as compacted |
| [bug-fragment-header-runs-ahead](bug-fragment-header-runs-ahead.md) | A fragment's header claimed events that were yet to come |
| [bug-freezes-were-never-judged](bug-freezes-were-never-judged.md) | No test judged a freeze, and other fault tests checked less than they claimed |
| [bug-full-disk-read-replica-memory](bug-full-disk-read-replica-memory.md) | A read replica with a full disk kept every write in memory |
| [bug-go-client-with-own-interceptor-is-not-moved](bug-go-client-with-own-interceptor-is-not-moved.md) | A Go client with its own stream interceptor is not moved |
| [bug-halting-followers-refuse-every-sorted-list](bug-halting-followers-refuse-every-sorted-list.md) | Followers that kept halting had every sorted list refused |
| [bug-healing-disk-chooses-a-side](bug-healing-disk-chooses-a-side.md) | A disk that healed in a dispute chose the other side |
| [bug-holders-of-one-password-each-hash-it](bug-holders-of-one-password-each-hash-it.md) | Holders of one password each had it hashed, and lost leases in an upgrade |
| [bug-host-ignores-a-restore-into-its-directory](bug-host-ignores-a-restore-into-its-directory.md) | Hosts founded an empty store beside a restored backup |
| [bug-host-stops-with-its-log](bug-host-stops-with-its-log.md) | `swapline host` stopped with the reader of its log |
| [bug-host-url-moves-to-another-cluster](bug-host-url-moves-to-another-cluster.md) | A change of layout put another cluster behind a URL |
| [bug-huge-revision-memory](bug-huge-revision-memory.md) | Each watcher that replayed a huge revision held a copy |
| [bug-huge-revocation-holds-up-ordered-stream](bug-huge-revocation-holds-up-ordered-stream.md) | A huge revocation held up the other leases on a stream that keeps its order |
| [bug-hung-read-replica-blocks-all-others](bug-hung-read-replica-blocks-all-others.md) | Read replicas that hung in a transfer kept new ones from starting |
| [bug-idle-token-outlives-a-long-write](bug-idle-token-outlives-a-long-write.md) | An idle token outlives its TTL in a long write |
| [bug-idle-token-outlives-an-early-outage](bug-idle-token-outlives-an-early-outage.md) | An outage just after `auth enable` did not count against tokens |
| [bug-idle-token-outlives-an-outage-in-a-long-write](bug-idle-token-outlives-an-outage-in-a-long-write.md) | An idle token outlived an outage that fell in a long write |
| [bug-idle-watch-with-long-metadata-is-cut](bug-idle-watch-with-long-metadata-is-cut.md) | An idle watch with long metadata counted as stalled |
| [bug-ignore-value-unbounded-in-an-upgrade](bug-ignore-value-unbounded-in-an-upgrade.md) | During an upgrade from the first release, one transaction could copy without limit |
| [bug-indirect-revocation-list-ignored](bug-indirect-revocation-list-ignored.md) | An indirect revocation list revoked nothing |
| [bug-issuer-under-both-roots-opens-peer-port](bug-issuer-under-both-roots-opens-peer-port.md) | An issuer that both roots had signed made its clients peers |
| [bug-keepalive-header-goes-back](bug-keepalive-header-goes-back.md) | A keep-alive's header was below what its replica had shown |
| [bug-keepalives-lost-behind-revoked-lease](bug-keepalives-lost-behind-revoked-lease.md) | A lease that another client revoked took its holder's others with it |
| [bug-keepalives-wait-beside-a-first-release-follower](bug-keepalives-wait-beside-a-first-release-follower.md) | Keep-alives waited for a long write under an upgraded leader, at cluster version 1 |
| [bug-kept-read-replica-disk-cannot-be-saved](bug-kept-read-replica-disk-cannot-be-saved.md) | The manual's way to a kept disk's data failed for a read replica |
| [bug-killed-restore-then-empty-store](bug-killed-restore-then-empty-store.md) | A start after an interrupted restore founded an empty store |
| [bug-lagging-replica-lists-a-voter-too-soon](bug-lagging-replica-lists-a-voter-too-soon.md) | A lagging replica listed a voter before a restarted majority would count it |
| [bug-large-revocation-list-is-late](bug-large-revocation-list-is-late.md) | A revocation in a large list took over 2 s |
| [bug-large-transaction-taken-for-small](bug-large-transaction-taken-for-small.md) | A large transaction of single keys is forwarded as a small read |
| [bug-large-value-waits-over-500ms](bug-large-value-waits-over-500ms.md) | A read of one large value waited 3 s |
| [bug-large-writes-get-small-ones-refused](bug-large-writes-get-small-ones-refused.md) | One client's flood of large writes got other clients' small ones refused |
| [bug-leader-cut-off-as-it-is-elected](bug-leader-cut-off-as-it-is-elected.md) | A voter that was cut off just after an election kept its lease holders for 2 s |
| [bug-leader-removes-itself-in-a-network-blip](bug-leader-removes-itself-in-a-network-blip.md) | Removing the leader of two during a short cut stopped the store for good |
| [bug-leader-removes-itself-then-crash](bug-leader-removes-itself-then-crash.md) | A leader's own removal was reported before the others would count it |
| [bug-leaked-watchers-escape-the-budget](bug-leaked-watchers-escape-the-budget.md) | Leaked watchers had no limit |
| [bug-learner-passes-for-a-voter](bug-learner-passes-for-a-voter.md) | A learner's pass counted as a voter's |
| [bug-lease-expires-as-the-write-that-held-its-holder-ends](bug-lease-expires-as-the-write-that-held-its-holder-ends.md) | A lease expired as the write that had held its holder up ended |
| [bug-leases-end-while-logins-queue](bug-leases-end-while-logins-queue.md) | Leases ended while their holders queued to log in |
| [bug-leases-lost-on-handover-with-backlog](bug-leases-lost-on-handover-with-backlog.md) | A new leader with a backlog lost renewed leases |
| [bug-listing-again-doubles-memory](bug-listing-again-doubles-memory.md) | A swapping replica's memory doubled when its watchers listed again |
| [bug-live-tokens-in-the-log](bug-live-tokens-in-the-log.md) | Every data directory held root's token |
| [bug-log-damage-that-only-a-feed-meets](bug-log-damage-that-only-a-feed-meets.md) | Damage in the log went unreported if only a read replica met it |
| [bug-log-hold-lapses-before-its-transfer](bug-log-hold-lapses-before-its-transfer.md) | The log's hold lapses while its transfer can still go on |
| [bug-log-reader-stalls](bug-log-reader-stalls.md) | A replica froze when nothing read its log |
| [bug-log-without-marks-forgets-writes](bug-log-without-marks-forgets-writes.md) | A log without its `marks` passed for whole |
| [bug-login-at-a-replica-with-no-reserve](bug-login-at-a-replica-with-no-reserve.md) | A login waited for a long write at a replica with no reserve |
| [bug-login-waits-for-a-long-write](bug-login-waits-for-a-long-write.md) | A login during a long write lost the lease |
| [bug-long-keys-overrun-the-quota](bug-long-keys-overrun-the-quota.md) | Writes ran far past a small quota before the alarm |
| [bug-long-write-prolongs-later-leases](bug-long-write-prolongs-later-leases.md) | A long write prolonged leases that were granted after it |
| [bug-long-write-with-an-old-leader-or-no-token](bug-long-write-with-an-old-leader-or-no-token.md) | A long write can cost a lease under an earlier release, or with no live token |
| [bug-longer-path-passes-for-a-cut](bug-longer-path-passes-for-a-cut.md) | A path that had just grown longer passed for a cut |
| [bug-lost-directory-chooses-a-side](bug-lost-directory-chooses-a-side.md) | A lost data directory chose the other side of a dispute |
| [bug-manual-copies-a-link-to-the-data-directory](bug-manual-copies-a-link-to-the-data-directory.md) | The manual's copy of a data directory could be the directory itself |
| [bug-many-leases-on-one-stream-lost-in-long-write](bug-many-leases-on-one-stream-lost-in-long-write.md) | A stream with very many leases lost some in a long write |
| [bug-marker-lost-in-failed-hand-over](bug-marker-lost-in-failed-hand-over.md) | A voter that was promoted during a failed hand-over stayed unhealthy |
| [bug-missed-removal-beside-the-first-release](bug-missed-removal-beside-the-first-release.md) | A voter that missed a removal did not resume beside the first release |
| [bug-mixed-builds-differ-and-serve](bug-mixed-builds-differ-and-serve.md) | Replicas of different builds differed, and both served |
| [bug-moved-watch-hears-the-past](bug-moved-watch-hears-the-past.md) | A moved watch heard an event from before its start |
| [bug-new-store-founder-joins-another-cluster](bug-new-store-founder-joins-another-cluster.md) | The founder of a new store became a voter of another |
| [bug-new-watch-hangs-without-a-read-index](bug-new-watch-hangs-without-a-read-index.md) | A new watch hung at a replica that borrowed events but got no read index |
| [bug-no-healing-after-an-exchange-of-volumes](bug-no-healing-after-an-exchange-of-volumes.md) | A machine does not heal after an exchange of volumes |
| [bug-node-refusal-livelock](bug-node-refusal-livelock.md) | A Node client with a backlog and a refused watch reconnected for ever |
| [bug-node-repeats-a-write-whose-reply-is-dropped](bug-node-repeats-a-write-whose-reply-is-dropped.md) | Node repeated a write whose reply was dropped |
| [bug-node-watch-set-back-by-lagging-replica](bug-node-watch-set-back-by-lagging-replica.md) | A lagging replica set a resumed watch back |
| [bug-numbers-in-settings](bug-numbers-in-settings.md) | `01000` was read as 512, and a token TTL of zero as an hour |
| [bug-overwriting-keys-raises-space-alarm](bug-overwriting-keys-raises-space-alarm.md) | Overwrites of the same size raised the space alarm |
| [bug-paused-read-replica-answers-after-a-rollback](bug-paused-read-replica-answers-after-a-rollback.md) | A read replica that was paused through a rollback gave lost writes |
| [bug-paused-replicas-age-tokens](bug-paused-replicas-age-tokens.md) | Each replica that was paused in an outage aged tokens by a quarter of their TTL |
| [bug-probes-at-the-connection-limit](bug-probes-at-the-connection-limit.md) | A full client port silenced the metrics port |
| [bug-python-test-mixes-its-lines](bug-python-test-mixes-its-lines.md) | The Python test of lost rights failed now and then |
| [bug-quiet-watch-cancelled-by-a-move](bug-quiet-watch-cancelled-by-a-move.md) | A move ended a quiet watch as compacted |
| [bug-quiet-watch-cancelled-by-first-compaction](bug-quiet-watch-cancelled-by-first-compaction.md) | A move sent no progress if its own file had not been compacted |
| [bug-quota-counts-while-a-cold-file-fills](bug-quota-counts-while-a-cold-file-fills.md) | The quota counted history while a cold file filled |
| [bug-quota-rule-loses-retention-after-a-restart](bug-quota-rule-loses-retention-after-a-restart.md) | A quota by the manual's rule does not keep the whole retention |
| [bug-read-replica-answers-just-after-a-rollback](bug-read-replica-answers-just-after-a-rollback.md) | Read replicas gave lost writes for a moment after a quick rollback |
| [bug-read-replica-deletes-the-last-copy](bug-read-replica-deletes-the-last-copy.md) | A read replica deleted the last copy of the data |
| [bug-read-replica-follows-another-store](bug-read-replica-follows-another-store.md) | A read replica answered from an unrelated store |
| [bug-read-replica-hears-no-verdict-in-an-upgrade](bug-read-replica-hears-no-verdict-in-an-upgrade.md) | A wrong read replica served during an upgrade if a voter differed too |
| [bug-read-replica-misses-a-dispute](bug-read-replica-misses-a-dispute.md) | A read replica that missed a dispute served, and one that missed the verdict did not |
| [bug-read-replica-outlasts-a-dispute](bug-read-replica-outlasts-a-dispute.md) | A read replica with the wrong side's state served again after a dispute |
| [bug-read-replica-outlives-a-rollback](bug-read-replica-outlives-a-rollback.md) | A read replica went on with writes that the voters had lost |
| [bug-read-replica-refuses-behind-a-long-command](bug-read-replica-refuses-behind-a-long-command.md) | A read replica refused reads while its upstream applied a long command |
| [bug-read-replica-serves-before-its-audit](bug-read-replica-serves-before-its-audit.md) | A read replica of the wrong side answered until it was audited |
| [bug-read-replica-serves-while-it-fetches-after-a-dispute](bug-read-replica-serves-while-it-fetches-after-a-dispute.md) | A read replica that missed a dispute served while it fetched a file |
| [bug-read-replica-starts-beside-a-dispute](bug-read-replica-starts-beside-a-dispute.md) | A read replica that started beside a voter in dispute served until its audit |
| [bug-read-replica-slips-past-the-comparison-of-terms](bug-read-replica-slips-past-the-comparison-of-terms.md) | A read replica with lost writes got past the comparison of terms |
| [bug-read-replica-stays-after-a-rollback](bug-read-replica-stays-after-a-rollback.md) | A read replica did not follow a restore to the first release |
| [bug-read-replica-still-applying-lost-writes](bug-read-replica-still-applying-lost-writes.md) | A read replica that was still applying lost writes passed the comparison of terms |
| [bug-read-replica-transfer-starts-over](bug-read-replica-transfer-starts-over.md) | A read replica's transfer started again at each break |
| [bug-read-replica-waiting-for-a-file-serves-nothing](bug-read-replica-waiting-for-a-file-serves-nothing.md) | A read replica that waited for its file served nothing |
| [bug-read-replica-loses-its-way-after-moves](bug-read-replica-loses-its-way-after-moves.md) | A read replica lost its way after the voters had moved |
| [bug-read-replica-with-retired-seeds-misses-a-restore](bug-read-replica-with-retired-seeds-misses-a-restore.md) | A read replica with retired seeds never found a restored cluster |
| [bug-reader-misses-restore-without-founders](bug-reader-misses-restore-without-founders.md) | A read replica missed a restore whose founders had all been replaced |
| [bug-reads-stop-behind-queued-long-writes](bug-reads-stop-behind-queued-long-writes.md) | Queued long writes stopped reads on every replica |
| [bug-reads-stop-on-leader-change-in-long-write](bug-reads-stop-on-leader-change-in-long-write.md) | Reads stopped for a whole long command if the leader changed |
| [bug-reads-stop-on-member-change-in-long-write](bug-reads-stop-on-member-change-in-long-write.md) | A change of members stopped reads for the rest of a long write |
| [bug-recorder-takes-its-certificate-for-no-credential](bug-recorder-takes-its-certificate-for-no-credential.md) | The recorder reported answers without a credential on a sound cluster |
| [bug-refusal-cancels-nodes-quiet-watches](bug-refusal-cancels-nodes-quiet-watches.md) | One refused watch had a Node client's quiet watches cancelled |
| [bug-refused-auth-call-loses-all-leases](bug-refused-auth-call-loses-all-leases.md) | One refused call lost every short lease during a long write |
| [bug-rejoining-replica-finds-its-own-port-taken](bug-rejoining-replica-finds-its-own-port-taken.md) | A replica that rejoined found its own client port taken |
| [bug-relayed-scan-ends-when-a-peer-halts](bug-relayed-scan-ends-when-a-peer-halts.md) | A relayed scan ended when a peer halted |
| [bug-removed-voters-depose-the-last-one](bug-removed-voters-depose-the-last-one.md) | Removed voters that were reverted together deposed the last one |
| [bug-renewed-lease-lost-in-long-write](bug-renewed-lease-lost-in-long-write.md) | A lease was lost in a long write if its role gained a right |
| [bug-replaced-first-voter-serves-for-good](bug-replaced-first-voter-serves-for-good.md) | A reverted first voter was a second cluster for good, once its member had been replaced |
| [bug-replaced-founders-found-a-second-cluster](bug-replaced-founders-found-a-second-cluster.md) | Removed founders helped one emptied disk to found a second cluster |
| [bug-replica-ahead-of-its-upstream-mixes-histories](bug-replica-ahead-of-its-upstream-mixes-histories.md) | A read replica that was ahead of its upstream could be fed another history |
| [bug-reply-dropped-for-a-larger-one](bug-reply-dropped-for-a-larger-one.md) | A write's reply was dropped for a larger one |
| [bug-request-waits-for-another-client](bug-request-waits-for-another-client.md) | A request was left unread until another client sent something |
| [bug-restart-in-long-write-refuses-tokens](bug-restart-in-long-write-refuses-tokens.md) | A voter that restarts in a long write refused tokens until the write ended |
| [bug-restart-in-long-write-unseats-leader](bug-restart-in-long-write-unseats-leader.md) | A peer's restart in a long write made the leader hand over |
| [bug-restart-of-all-in-long-write-loses-leases](bug-restart-of-all-in-long-write-loses-leases.md) | Token holders lost their leases when all voters restarted in a long write |
| [bug-restore-founds-one-cluster-per-voter](bug-restore-founds-one-cluster-per-voter.md) | Restored voters each founded a cluster of their own |
| [bug-restored-founder-leaves-older-builds-behind](bug-restored-founder-leaves-older-builds-behind.md) | A restored founder founded a cluster that older builds could not join |
| [bug-old-leaders-long-write-costs-leases](bug-old-leaders-long-write-costs-leases.md) | A long write of the third release cost leases at upgraded replicas |
| [bug-resume-outlasts-its-election](bug-resume-outlasts-its-election.md) | One `swapline resume` covered a second reboot |
| [bug-retired-client-authority-opens-peer-port](bug-retired-client-authority-opens-peer-port.md) | Dropping a clients' authority made its certificates peers' |
| [bug-reverted-first-voter-goes-on-beside-its-peers](bug-reverted-first-voter-goes-on-beside-its-peers.md) | A reverted first voter's history went on although its peers had returned |
| [bug-reverted-first-voter-outgrows-its-peers](bug-reverted-first-voter-outgrows-its-peers.md) | A reverted first voter outgrew what its peers remembered |
| [bug-reverted-first-voter-serves-alone](bug-reverted-first-voter-serves-alone.md) | A reverted first voter served alone until a peer called |
| [bug-reverts-that-went-unexposed](bug-reverts-that-went-unexposed.md) | Reverts went unexposed behind a trimmed log, and beside peers of the third release |
| [bug-reverted-volume-forgets-writes](bug-reverted-volume-forgets-writes.md) | A reverted volume helps a majority to forget a saved write |
| [bug-revisions-repeat-after-a-start-in-the-future](bug-revisions-repeat-after-a-start-in-the-future.md) | Revisions repeat after a cluster that started in the future |
| [bug-revisions-repeat-after-quick-second-restore](bug-revisions-repeat-after-quick-second-restore.md) | Revisions repeated after restores in quick succession |
| [bug-revocation-list-spells-its-issuer-otherwise](bug-revocation-list-spells-its-issuer-otherwise.md) | A revoked certificate got in if the list spelled its issuer otherwise |
| [bug-revoking-one-lease-loses-others](bug-revoking-one-lease-loses-others.md) | Revoking one lease during a long write lost its client's others |
| [bug-reprieve-ends-abandoned-leases-late](bug-reprieve-ends-abandoned-leases-late.md) | The reprieve after a long write ends abandoned leases late (open) |
| [bug-run-of-long-writes-puts-off-expiries](bug-run-of-long-writes-puts-off-expiries.md) | A run of long writes put every expiry off |
| [bug-scrub-never-reads-the-disk](bug-scrub-never-reads-the-disk.md) | The scrub checked the kernel's copy of the file |
| [bug-second-process-without-the-lock-file](bug-second-process-without-the-lock-file.md) | A second process got onto a data directory whose lock file was gone |
| [bug-sending-away-delays-others-behind-a-proxy](bug-sending-away-delays-others-behind-a-proxy.md) | Sending a client away delayed others behind a proxy |
| [bug-short-lease-lost-behind-cut-off-endpoint](bug-short-lease-lost-behind-cut-off-endpoint.md) | A short lease was lost behind a cut-off endpoint |
| [bug-short-lease-lost-with-the-link-to-the-leader](bug-short-lease-lost-with-the-link-to-the-leader.md) | A short lease was lost with its endpoint's link to the leader |
| [bug-shrink-to-one-voter-stuck-for-good](bug-shrink-to-one-voter-stuck-for-good.md) | A crash while two voters became one stopped the store for good |
| [bug-sigterm-cuts-streamed-scans](bug-sigterm-cuts-streamed-scans.md) | SIGTERM cut streamed scans and backups after 200 ms |
| [bug-silent-peer-delays-a-list](bug-silent-peer-delays-a-list.md) | A silent peer delayed a forwarded list |
| [bug-silent-peer-url](bug-silent-peer-url.md) | A wiped founder with a silent peer URL founded a second cluster |
| [bug-slow-candidate-holds-up-the-election](bug-slow-candidate-holds-up-the-election.md) | A candidate with a slow disk held up the election |
| [bug-slow-lists-hold-every-turn](bug-slow-lists-hold-every-turn.md) | Slow lists held every turn of a lagging replica |
| [bug-slow-reader-cut-by-others-large-reads](bug-slow-reader-cut-by-others-large-reads.md) | Two clients' sorted lists disconnected a third |
| [bug-slow-sorted-list-refuses-all-others](bug-slow-sorted-list-refuses-all-others.md) | One slow reader of a sorted list had all others refused |
| [bug-space-alarm-stays-after-deleting-everything](bug-space-alarm-stays-after-deleting-everything.md) | Deleting under the space alarm raised the bytes in use |
| [bug-space-alarm-stays-on-an-empty-store](bug-space-alarm-stays-on-an-empty-store.md) | The space alarm stayed after every key was deleted |
| [bug-starting-replica-refuses-watch-with-token](bug-starting-replica-refuses-watch-with-token.md) | A replica that had just started refused a watch that had a token |
| [bug-steps-crowd-out-keepalives](bug-steps-crowd-out-keepalives.md) | On a starved leader, steps took the applier from keep-alives |
| [bug-stop-cuts-off-nodes-progress](bug-stop-cuts-off-nodes-progress.md) | A stop cut off the progress of a client other than Go's |
| [bug-strangers-change-reaches-the-leader](bug-strangers-change-reaches-the-leader.md) | A stranger's change of members reached the leader's vetting |
| [bug-strays-of-a-reverted-voter-go-on](bug-strays-of-a-reverted-voter-go-on.md) | Members that a reverted voter was given went on if they missed its giving way |
| [bug-stuck-transfer-raises-no-alert](bug-stuck-transfer-raises-no-alert.md) | A replica with no room for its snapshot raised no alert |
| [bug-swapped-file-lists-a-change-too-soon](bug-swapped-file-lists-a-change-too-soon.md) | A replica that swapped in a file listed a change of voters too soon |
| [bug-tests-that-failed-by-chance](bug-tests-that-failed-by-chance.md) | Three tests that failed now and then |
| [bug-tls-settings-with-no-effect-pass](bug-tls-settings-with-no-effect-pass.md) | TLS versions and suites with no effect passed the check |
| [bug-token-in-use-ends-when-a-majority-returns](bug-token-in-use-ends-when-a-majority-returns.md) | A token in use at a survivor ended when a majority returned together |
| [bug-token-use-forgotten-at-stop](bug-token-use-forgotten-at-stop.md) | A replica that stopped forgot the last uses of tokens |
| [bug-tokens-in-use-end-when-a-voter-returns](bug-tokens-in-use-end-when-a-voter-returns.md) | Tokens in use ended when a second voter returned |
| [bug-ttl-follows-a-zero-on-a-stream](bug-ttl-follows-a-zero-on-a-stream.md) | A stream gave a TTL for a lease that it had called gone |
| [bug-two-reused-addresses-join-another-store](bug-two-reused-addresses-join-another-store.md) | Empty disks joined a store that had lost two of their addresses |
| [bug-undecided-audit-goes-on-serving](bug-undecided-audit-goes-on-serving.md) | A replica that differed went on serving if the audit had no verdict |
| [bug-unread-keepalive-replies](bug-unread-keepalive-replies.md) | Keep-alives whose answers were not read escaped the memory budget |
| [bug-unread-watch-replies-escape-the-budget](bug-unread-watch-replies-escape-the-budget.md) | Unread replies of watch streams were not charged |
| [bug-upgraded-copies-outvote-the-right-one](bug-upgraded-copies-outvote-the-right-one.md) | After an upgrade, a wrong file and its copy could outvote the right one |
| [bug-version-1-revocation-list-refused](bug-version-1-revocation-list-refused.md) | A revocation list of version 1 was not loaded |
| [bug-voter-that-loses-only-its-leader-keeps-clients](bug-voter-that-loses-only-its-leader-keeps-clients.md) | A voter that had lost only its leader kept its lease holders |
| [bug-voters-on-rotated-volumes-stay-down](bug-voters-on-rotated-volumes-stay-down.md) | Voters on rotated volumes stayed down |
| [bug-voters-restored-alone-found-a-cluster-each](bug-voters-restored-alone-found-a-cluster-each.md) | Voters that were each restored alone founded a cluster each |
| [bug-waiting-replica-takes-itself-for-cut-off](bug-waiting-replica-takes-itself-for-cut-off.md) | A replica that was only waiting took itself for cut off |
| [bug-waiting-voter-is-shown-as-a-learner](bug-waiting-voter-is-shown-as-a-learner.md) | A voter that waited for a majority was shown as a learner |
| [bug-watch-hangs-in-a-dispute](bug-watch-hangs-in-a-dispute.md) | A new watch hung in a dispute, and an open one was told of a stop |
| [bug-watch-moved-before-its-start](bug-watch-moved-before-its-start.md) | A watch that was moved before its replica reached its start heard an earlier event |
| [bug-wiped-deciding-founder-founds-twice](bug-wiped-deciding-founder-founds-twice.md) | A deciding founder that was wiped at once founded twice |
| [bug-wiped-founders-found-again](bug-wiped-founders-found-again.md) | An empty cluster went on beside voters that had the data |
| [bug-wiped-founders-hear-no-survivor](bug-wiped-founders-hear-no-survivor.md) | Wiped founders that hear no survivor found an empty store |
| [bug-wiped-founders-ignore-a-read-replica](bug-wiped-founders-ignore-a-read-replica.md) | Wiped founders founded an empty store beside a read replica with the data |
| [bug-wiped-minority-is-spared-during-an-upgrade](bug-wiped-minority-is-spared-during-an-upgrade.md) | A wiped first voter that founded again during an upgrade was never contested |
| [bug-wiped-voter-joins-another-cluster](bug-wiped-voter-joins-another-cluster.md) | An emptied voter healed into another store |
| [bug-witness-behind-the-trimmed-log](bug-witness-behind-the-trimmed-log.md) | A witness behind the trimmed log lost the only copy of acknowledged writes |
| [bug-wrong-address-contests-another-store](bug-wrong-address-contests-another-store.md) | A wrong address in one store stopped another |
| [bug-wrong-passwords-lock-out-valid-clients](bug-wrong-passwords-lock-out-valid-clients.md) | Wrong passwords kept other users from logging in |
| [leads-access](leads-access.md) | Leads about access |
| [leads-founding](leads-founding.md) | Leads on which cluster a disk joins |
| [leads-leases](leads-leases.md) | Leads on leases and long commands |
| [leads-revisions](leads-revisions.md) | Leads on the delivery of revisions |
| [leads-storage](leads-storage.md) | Leads in storage that were left |
| [leads-voters](leads-voters.md) | Leads on voters and their changes |
