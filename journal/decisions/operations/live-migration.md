# Replacing a running etcd

**Status:** current.

A move by snapshot stops all writers. Tried with writers running, it cost 10 to 18 s and some or all short leases. The aim was a pause of at most 1 s
at 6,000 writes a second with 1 GB, with nothing lost, through a crash of anything.

## Choices

Options were weighed by reading etcd 3.5.37 and 3.7.4. Only those with figures below were built.

| Question | Kept | Not kept |
|---|---|---|
| Who follows etcd? | The leader, with its progress in the replicated state | The command: clients would depend on one process, or move twice. Joining etcd's raft group: three versions of a private protocol |
| How does the data come? | A snapshot's changes, through the log. The same code resumes a copy, and recovers from a compaction | An offline restore: minutes pass before the first watch, and Kubernetes compacts every five. Paged ranges: no history and no passwords |
| Who calls etcd? | Only the leader, so that it can take its own calls off etcd's counters and find other clients | Every replica: a hop less, and no unknown outcomes when our leader dies, but no way to tell whose calls etcd counted |
| Reads | From the mirror, after one question to etcd for each round | Passing them on: lists would escape the memory budget, and 3.5 has no RangeStream |
| Logins | Ours, with the mirror authorising and etcd called as root. Tokens outlast the cut | etcd's tokens: every client would log in again at the cut |
| The fence | A CORRUPT alarm with an ID for each cut | NOSPACE lets deletions and expiries through. With one ID, a paused leader's late call lifts the fence of a later cut |
| Leases at the cut | The lease clock stands still until then | Restarting timers: a follower could borrow the old ones from a leader that had not applied the cut |
| Comparing | Pages, each at the mirror's newest revision. History is only checked for gaps | etcd's HashKV covers history too, but holds a lock that its commits need |

A failed cut is recorded in the log before its fence is lifted, and a new leader always undoes a cut that it finds. Finishing it would be quicker, but someone may have cleared the alarm meanwhile.
CORRUPT fenced puts, deletions, transactions, compactions, grants, revocations and expiries on 3.5.37, 3.6.18 and 3.7.4, also after a restart. By its source, 3.5 drops the fence when a NOSPACE alarm is cleared, so a cut refuses any other alarm.

## Figures

`BenchmarkMigration` in `lab/migrationtest`: three members of etcd, three replicas and the load share eight cores and a busy disk. A million keys of 1,000 bytes, 6,000 puts a second on a schedule.
One run for each version. In each, no write failed, every lease lasted, and one watch had every acknowledged write.

| etcd | Leases | Copy | Longest write in it | Compare and cut | Writes held | Longest write in that |
|---|---|---|---|---|---|---|
| 3.5.37 | 2,000 | 14 s | 120 ms | 19 s | 14 ms | 282 ms |
| 3.6.18 | 20,000 | 14 s | 184 ms | 23 s | 74 ms | 226 ms |
| 3.7.4 | 2,000 | 20 s | 522 ms | 17 s | 14 ms | 164 ms |

The median write took 4.5 to 7.1 ms straight to an etcd that was being followed, 11 to 14 ms through Swapline, and 2.1 to 2.3 ms after the cut.
Not measured: a cut with `--ignore-clients` or chosen lease IDs, which asks etcd about each lease behind the fence.

### Closing a gap

etcd gives a late watcher 1,000 revisions a pass, and reads the whole gap for each pass while its writes wait. With 50,000 keys, all replicas were down for a time. One run each.

| Gap | Way | Caught up in | Longest write at etcd |
|---|---|---|---|
| 36,000 revisions | One watcher for the gap, beside one of the present | 7.2 s | 136 ms |
| | One for each 1,000, sharing a pass (kept) | 0.9 s | 116 ms |
| 120,000 | The same | 4.2 s | 693 ms |
| | A snapshot (kept from 60,000) | 2.4 s | 46 ms |

I had expected slices to do for any gap. They make the passes few, but not short, so minutes of absence would have stopped etcd for seconds.

### With no migration

A call, a read round and a batch of keep-alives each load a few atomic flags more. Applying a write reads nothing more, since the mirror's guard is stored with the alarms. A count reads one more single entry.
The proxied fleet of 30,000 machines took 454 and 449 µs a request before, and 445 in one run after. Both builds cancelled 3,750 watches in that run, on a store of only 131 MB; I did not look into why.

## Mistakes

- The API hashes a password before it writes. etcd ignores a hash, and hashes the empty password in its place. So a user added through Swapline could have logged in with none. Passwords now go as they came, and a hash is refused.
- If etcd turned authentication on and our peer port was open, the mirror could not follow, and went on passing anyone's writes on as root. It now refuses them.
- A store's own data was looked for only at the start, when it may still be only in the log. The replica then refused clients for good, and said nothing.
- The index counts keys with the changes that do not show yet. Counts now walk the keys while there are any.

Five faults were planted, and each failed a test: reads that do not ask etcd, one ID for all fences, no second look at TTLs, no deletions when a copy resumes, and an export with a raised revision under the API server.
The simulator has no etcd, so it does not cover a migration. There is no new disk step: the scratch files have no names.

## Request limits

Applying a transaction checks the limit of 128 operations again, so a setting there would make replicas differ. As in b32ac4e, a replica holds only its own clients to its settings, and a larger transaction is a kind of
command with a fixed ceiling. 10 MiB leaves room in the 16 MiB of a call between replicas. The ceiling of 32,768 is a judgement.
