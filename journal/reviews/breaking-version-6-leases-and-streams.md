# Trying to break cluster version 6: upgrades, leases, streams and revert

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A model that had written none of this code read it, and tested it on real processes. All runs shared three cores with other tests, so they say nothing about speed.
Each find was first a guess from reading.

## What broke

| Find | How it showed | Release 5 | Now |
|---|---|---|---|
| The wait for clients after an outage grew with each further outage | The voters' links dropped for 4 s, with 5 to 20 s of service between. An abandoned lease of 5 s was alive after 151 s, 110 of them served | Ended after 8 s of service | Fixed: 13 s |
| That wait also kept leases that were granted after the outage | After an hour's stop, a new lease of 2 s was alive after 15 s, with 133 s of the wait left | Ended within the 15 s | Fixed |
| The hold for a late revocation list ended renewed leases | A list of 1.5 million entries revoked nobody, and the replica had a seventh of a core. A lease of 3 s ended in a hold of 3.4 s | Kept it | The cluster keeps it. Go's client [still gives it up](../bugs/credentials/revocation-on-a-starved-replica.md) |
| `LeaseTimeToLive` overstated beside voters of release 5 | One lease of 215 ended under 50 ms before the time that a client had been told. By reading, release 5 answered for only the first lease of a batch | Not run. It asks for each lease | Fixed |
| An open watch kept a token of release 4 alive | The token worked after four TTLs, though one that was only in use had ended | Not run. Use kept any token | [Fixed](../bugs/credentials/old-tokens-outlive-the-fix.md) |
| A cut from etcd 3.5 with its quota off was refused | A quota of -1 passed for one with no room | Made the cut | Fixed |
| A late call for a direct renewal shortened another lease | In a unit test, a renewal for 5 s cut a later lease of 600 s with the same ID | No such call | Fixed |
| A direct renewal could pass an expiry that had become a job | By reading only. It needs a restart of the leader that proposed the expiry | No such call | Guarded |

## What held

The load had TLS and users, on three voters, a read replica and a partial replica. Six Go clients kept sessions and took one lock in turn. Every replica had a plain watch stream whose client had closed its half.
Another 24 clients granted leases, never renewed them, and asked any replica for their time to live. A lease had to last until the latest time that any answer implied.

| Tried | Result |
|---|---|
| Under that load and the fault recorder: hold, upgrade in part, upgrade all, go back, upgrade again, finish, restart | Three runs, two of them after the fixes. No lost event, session or token, and no second holder. Apart from the find above, every promise held |
| `revert` and `upgrade finish` in a mixed cluster, and `revert` under a hold | Refused, with the way out |
| The fault tests with one voter on release 5, and the others on either build at each start | 107 faults and 45 installs in two runs. Every promise held |
| Killed, paused and cut-off leaders, and followers that lead just after a pause or a cut | 23,837 answers on a time to live, none too high or too low. Plain streams ended only at a replica that was itself down or cut off, and resumed with no gap |
| Renewals around the moment of expiry, with syncs of 250 ms, through crashes, pauses, cuts and hand-overs | 2,449 renewals in two runs, one of which began mixed. No lease ended early, and none was renewed after its end |
| Every replica's certificate lasts 15 s, and is replaced every 5 s | No election and no ended stream in 50 s. Every promise held |
| A client that is dark for 12 s, one that stays dark, and one that is paused for 48 s | Only the second was dropped. The others missed no event |
| A full stop from release 4, with tokens | They worked afterwards. Tokens with a watch lasted at a voter, a read replica and a partial replica, and an idle one ended |
| `revert` through each kind of replica: later writes and deletions, compaction, values of 1.5 MB, a quota, four sets of rights | Each key was put back, skipped or refused as documented. An archive restored to the same keys |
| A rolling upgrade with drains during a migration from etcd 3.5 with users, a restart of one of etcd's members, and the cut | Every promise held |
| Reads before the cut, with 1,000 users and 1,000 roles, and two new roles a second on etcd | 12 of 106 were refused, against none of 223 on release 5. That is the [accepted cost](../decisions/operations/rights-before-the-cut.md). A watch went on |

After the fixes, the runs with failing leaders, slow syncs and a migration were repeated, and so was a fleet's return from an outage of 130 s. All held.

### Earlier cases

The scripts that showed earlier bugs were run again, but for those on rollbacks, forks, founding and recovery. The builds were from the middle of this work. 141 passed. One of those needed a second run, since etcd timed out in its set-up. The others:

| Case | Result |
|---|---|
| Trimming a queue behind a million deleted keys | Still holds other writes for 0.6 s. It now has an expected failure, `TestDeletingOneKeyBehindManyDeletedOnesIsNoJob` |
| A burst of 6,000 puts on slow disks | About half are still refused. It now has `TestBurstOfSmallPutsOnSlowDisksIsNotRefused` |
| A dark endpoint, and Go clients with no pings | They lose their leases, as the known issues say |
| Polling of times to live, and one user's flood | Not run: they need four cores |
| An old Go client that hears an event twice | Not run: it needs an old `etcdctl` |

## Wrong guesses

- A new leader might renew directly before it has committed in its term, and so pass its predecessor's expiry. It cannot: a read round needs that commit.
- Committing each answer on a time to live might keep a polled lease for ever. The answer is rounded down, so each second still passes.
- The first test of dark clients expected one watcher fewer, and failed. `etcdctl` pings, and had connected again.

## Are the changed tests as strict?

The diffs of the tests for streams, tokens, endpoints, locks, revert and migrations were read. For upgrades, the deleted tests were listed, and the main mixed ones read. None has a looser limit or a new retry, but:

| Test | Finding |
|---|---|
| `TestOldBuildWithNoFileRenewsLeasesUnderAnUpgradedLeader` | Deleted with the tests of release 3, though release 5 with no file behaves alike. It is back, as `TestRelease5WithNoFileRenewsLeasesUnderAnUpgradedLeader` |
| `TestEndedTokenOpensNoWaitingWatchAsALinkReturns` | As strict where it matters: a watch that is created still fails it. A stream that is ended early would test nothing, but by its timing the old heartbeats come 0.6 s before that |
| `TestRevocationInAHugeListStopsCallsInTimeOnAStarvedReplica` | It judges a call at the old limit, and no longer the close. That follows the reworded promise. It had no innocent client, which is how the lost lease above got by |
| `TestReadsAreRefusedOnlyUntilEtcdsUsersAreListed` | Weaker by decision: such reads used to be answered |
| `TestTokenFromBeforeTheThirdVersionProvesItsPassword` | This expected failure went, but not what it showed: logins after a full stop still queue for bcrypt. The page on upgrades says so |
| The case of a space alarm that lifts the fence of etcd 3.5 | Its copy accepts a refused cut, if that leaves no alarm and its advice works. The advice raises the quota, so the large put no longer nears it. That is sound, since no cut is made near a quota any more. The copy passes |

## A starved leader's hand-over, and the fault runs' limit for leases

This later check was also run by a model, on a busy machine. Three voters, one with a higher priority, had 40,000 leases held by one Go client, and 16 writers. Each row is one run of two builds side by side, for 10 to 40 s. A paused voter ran for 5 ms between pauses.

| Squeeze | TTL | Compared with | Leases given up: without, with [the hand-over](../decisions/leases/starved-leader-hands-over.md) | Hand-overs |
|---|---|---|---|---|
| Leader alone, pauses of 150 ms | 3 s | Release 5 | 26,729, 0 | 1 |
| All, pauses of 45 ms | 3 s | Release 5 | 0, 40,000 | 3 |
| All, pauses of 70 ms | 3 s | Release 5 | 5,374, 29,540 | 2 |
| The same again | 3 s | Release 5 | 0, 27,260 | 3 |
| All, pauses of 70 ms | 5 s | Release 5 | 0, 0 | 5 in 35 s |
| All on one core with 12 busy loops | 5 s | Release 5 | 0, 4,555 | 2 |
| All on one core with 6 busy loops | 3 s | Release 5 | 0, 0 | 2 |
| All, pauses of 70 ms | 3 s | The same build without it | 0, 4,138 | 2 |
| All, pauses of 60 ms | 3 s | The same build without it | 0, 0 | 2 |
| All, pauses of 55 ms | 3 s | The same build without it | 40,000, 40,000 | 2 |

In the last row both builds also failed writes, for a reason that was not found. No other run failed a write. Six more pairs had no hand-over and lost nothing, among them all voters on one core with no busy loops. One pair did not start, since its ports were taken.

**When all voters are starved alike, the hand-over costs leases that staying would keep.** Each voter hands over once in 30 s, so the lead goes round within a second and then rests. Without it, no run changed its term under the squeeze. Priorities caused no fight: a leader that was starved alone did not get the lead back in 40 s.
The leader never asks whether its successor is better off. Until it does, the review advises taking the hand-over out, since voters that share a machine or a quota are starved together.

**The limit in `torture/settle.go`** was only read. A lease that never ends still fails, after 158 s at most. But the limit is looser than lease-3: it is capped by the run's length, not the outage's. Where the voters can be asked, it trusts the wait that they announce, so one that is too long passes. Where they cannot, it allows the run's length, or 148 s for a second load, even with no outage.

## Not tried

- Real jetcd, Node or Python clients, beyond the earlier cases that imitate or use them.
- A standby region in a mixed cluster, and a full stop from releases 1 and 2.
- Endpoint lists and the work that the applier counts, beyond reading and their earlier cases.
