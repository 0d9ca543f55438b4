# Polls of TimeToLive cost other clients their leases

**Status:** fixed.

**Found by** a model-run test of release 5, with no fault. It came with [the fix of an overstated answer](../cut-off-replicas/time-to-live-overstates.md), which nobody had timed.

**How it showed.** 40,000 machines asked 16,000 times a second, with five voters on three cores. Up to 144 of 200 renewed leases ended, and a replica took up to 2.7 GiB.

**Cause.** Each poll was a call to the leader, and from there one to every voter. A poll that was 100 ms late also went through each relay.
All of them shared the lane of read rounds, whose list is searched under one lock. So the work grew once the leader was behind.

**Fix.** The lease is read like a key, at the replica that was asked. Only the time left goes to the leader: in batches that merge at each hop, on a lane of their own (`leasing/ttl.go`).
A replica refuses past 16,384 leases in progress. The leader makes one call to each member for a batch.

| Weighed | Why not |
|---|---|
| Ask the leader first, and read afterwards | A stranger's call, or one for an unknown lease, would cost the leader work and perhaps a commit |
| Have the replica that was asked call every member | Five times the calls, and no way round a broken link |

Release 5 takes one lease in a call. Below cluster version 6 it is asked that way, 128 calls at a time.
The first version left out the timers of its members for any batch of two or more, which a model-run test of the upgrade found.

**Result.** The same load, with the voters on two cores and the load on two: no lease ended and no call failed in three runs, and the slowest read took 124 to 198 ms. The old code lost 198 of 200 leases there.
The original arrangement leaves the load one core of four. On a busy machine that starved it in five runs of six, and with plain reads too. In the sixth nothing was lost, but a read took 1.3 s.

## Every call that goes to the leader

| Call | Batched | Bounded by |
|---|---|---|
| Writes, grants, revocations, logins, reports of tokens | Yes | The memory budget, and the leader's window |
| Read indexes, and etcd's index in a migration | One for each read round | The rounds' spacing and deadline |
| Keep-alives | Yes | 131,072 at each replica |
| TimeToLive | Now | 16,384 at each replica |
| A loan of timers | Pages of 8,192 | One at a time from each member |
| Changes of members, and a migration's orders | No | Only root gets that far, but for a migration's status |
| Requests for etcd before a cut | No, since each is a call to etcd | The streams that a replica admits. They take no relay race, so late ones do not multiply |

## Cost

Three voters on three cores of a busy machine, with users limited to prefixes and 600 callers on a fourth core. The builds are release 5's code, and the one with this fix,
[the counted checks](../long-commands/puts-on-a-wide-lease-stop-reads.md) and [direct renewals](../../decisions/leases/direct-renewals.md). They ran alternately. The figures are the voters' processor time for each request.

| | Before | After |
|---|---|---|
| TimeToLive | 132, 148, 131 µs | 45, 43, 42 µs |
| A keep-alive | 10.7, 11.2, 10.1 µs | 10.3, 10.7, 9.6 µs |
| A put with a lease | 78, 78, 73 µs | 75, 75, 73 µs |
| A grant | 78, 78, 74 µs | 84, 79, 78 µs |
| The wait for a lone TimeToLive | 537, 614, 602 µs | 650, 527, 570 µs |

**Tests.** `TestPollsOfTimeToLiveShareTheirCallsToTheLeader`: 40,000 polls at followers took the leader 4.9 s before, when 7,845 of 80,000 failed, and 0.1 s after. `TestTimeToLiveGoesByTheTimersOfRelease5`.
