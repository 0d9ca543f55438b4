# Drawing features together

**Status:** current as a record. All runs were model-run, on four cores of a busy machine.

The simulator had each feature in only some seeds, one set of settings for all replicas, and no transaction of over four operations. It compared no backup with the history.
[`-faults together`](../../internal/lab/sim/README.md#features-together) and [`torture --together`](../../internal/lab/torture/README.md#features-together) add those. Only the simulator has regions.

## Fresh runs

| Run | Result |
|---|---|
| Seeds 1 to 70, with the first checker | Four failed, since it asked more of an archive than the manual promises. A revision amid several expiries restores the state before them, and a gap in time begins when the replica was last current |
| Seeds 101 to 259, and 1001 to 1040 on cf34d27b | All passed |
| Twelve seeds with regions | All passed |
| Four runs on processes, three of them under the race detector | All passed. A fifth did not start, since the drawing gave a read replica a priority |

None showed a new bug in the server. One lead is left: `snapshot status` can end a span at a later time than a restore accepts, if a base was taken while the replica lagged (seed 19).

## With fixes taken out

Each was taken out by a change of one line. The first five are now plants. The last six were taken out together, for 30 seeds, and the catch was repeated with its bug alone.
The sample is not blind: these bugs were read before the checks were written, and the checks of drains and tokens were made for theirs.

| Bug | Result |
|---|---|
| [A list of quotas shows half a job](../bugs/long-commands/quota-list-shows-half-a-deletion.md) | Caught by 4 seeds of 5 |
| [A token ends at a replica with a longer TTL](../bugs/credentials/token-in-use-ends-at-a-replica-with-a-longer-ttl.md) | Caught by 3 of 10 |
| [Drains at once](../bugs/stale-membership/drains-at-once-take-the-majority.md) | Caught by 2 of 21, as drains that never became safe |
| [The reply to many puts](../bugs/surroundings/txn-of-many-puts-gets-a-wrong-reply.md) | Caught by 1 of 22, as a panic |
| [An archive never asks the leader](../bugs/slow-or-silent-peers/archive-never-asked-the-leader.md) | Caught by 2 of 30 |
| [A hold that is learnt late](../bugs/cut-off-replicas/hold-learnt-late.md) | Missed, probably since leases and holds here last only seconds |
| [A time in a gap](../bugs/going-back/time-in-a-gap.md) | Missed. The checker does not bound how old a time's state may be |
| [A large write passes a quota](../bugs/long-commands/large-write-passes-alarm-and-quota.md) | Missed. No quota is tightened under load |
| [An empty transaction needs no login](../bugs/credentials/empty-transaction-needs-no-login.md) | Missed. Every request names a key |
| [A leader that hears nobody](../bugs/slow-or-silent-peers/leader-that-hears-nobody.md) | Missed. No limit times that fault |

Locks, the gateway, client libraries, memory and the migration are not drawn at all.

## The race detector

Every story of the simulator ran once under it, but for nine of the twelve restores. It found one race, in a test: a restore that had been killed stored its result beside its successor's.
A seed with regions did not end within its ten minutes. Of 13 scenarios, picked at random from the lighter ones, twelve passed, and one was stopped after 100 s. None reported a race.

CI gains one seed with all features, also under the detector. It passed 24 runs without and 8 with. The stories and scenarios stay out of that step, since one run each does not show them steady.

## Two old suspicions of the swap

**A stall beside a defragmentation** is none. A replica that has missed a compaction answers `Defragment` only once it has caught up, and the test keeps its link at 128 KiB/s until that answer.
With such a compaction forced, the case took 55 s, of which 36 carried 4.6 MB. Six runs without took 13 to 15 s. `TestASwapTakesNoLongerWhileEveryReplicaDefragments` now times the swap itself.

**A swap that does not end.** No replica can catch up while the log grows faster than its link, disk or applier can take it. `TestASwapEndsOnceItsLinkCarriesMoreThanTheWrites` requires that one file is enough once such a burst is over.
It found [a bug of read replicas](../bugs/slow-transfers/file-holds-up-its-feeds-beats.md). The runs at 60,000 writes a second were not repeated. A log that outgrows both 2 GiB and twice the file during a transfer still costs another swap.
