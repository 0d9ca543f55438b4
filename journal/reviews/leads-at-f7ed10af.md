# Leads that the tests of f7ed10af left

**Status:** current.

Model-run tests of the fourth release left guesses from reading, and things that were seen once. This page says what became of them.

## Confirmed

- [A slow watcher of early etcd 3.5 loses a deletion](../bugs/following-etcd/early-etcd-35-loses-a-deletion.md).
- [A put that fills etcd may apply though it is refused](../bugs/following-etcd/write-that-fills-etcd-is-called-refused.md).
- [A backup of a half-copied revision cannot be restored](../bugs/following-etcd/backup-of-half-a-revision.md).
- [A value of 70 MiB stops the copy, and the status invites clients](../bugs/following-etcd/huge-value-stops-the-copy-without-a-reason.md).
- [A catch-up from etcd is not bounded in bytes](../bugs/following-etcd/copy-never-closes-a-gap-of-large-values.md).
- [An archive from before a cut restores as a mirror](../bugs/going-back/restored-mirror.md).
- [A change of a password is acknowledged before it is copied](../bugs/following-etcd/password-change-at-the-cut-is-lost.md).
- [A refused file hangs the applier at version 3](../bugs/long-commands/refused-file-leaves-the-applier-hanging.md).
- [Small requests decode to 100 KB, uncharged](../bugs/memory-budget/small-request-of-many-messages.md).
- [Lists of leases are outside the budget](../bugs/memory-budget/lease-lists-escape-the-budget.md).
- [Each step of a job walks its request](../bugs/long-commands/each-step-walks-its-whole-request.md).
- [Deletions walk dead keys again and again](../bugs/long-commands/repeated-deletions-walk-dead-keys.md).
- [Counts in a write's reply are quadratic](../bugs/long-commands/many-counts-in-a-write-lose-its-reply.md).
- [Nested empty transactions count as no work](../bugs/long-commands/nested-transactions-cost-leases.md).
- [A leader that hears nobody costs short leases](../bugs/slow-or-silent-peers/leader-that-hears-nobody.md).
- [A compaction after a job cancels unrelated watchers](../bugs/stream-positions/compaction-after-a-large-deletion.md).
- [A stream with an outside watcher is never balanced](../bugs/stream-positions/outside-watch-is-never-balanced.md).
- [Leaps and files for partial replicas pass the limits](../bugs/memory-budget/lists-of-a-partial-file-are-not-charged.md).
- [Progress is never answered at a distant partial replica](../bugs/slow-or-silent-peers/progress-never-comes-at-a-distant-partial-replica.md).
- [Founders yield one by one](../bugs/ranking-disks/founders-yield-one-by-one.md).
- [A reverted sole voter serves beside its promoted standby](../bugs/stale-membership/reverted-sole-voter-misses-a-switch.md).
- [A read replica misses both a registration and a promotion](../bugs/stale-membership/read-replica-misses-registration-and-promotion.md).
- [systemd gives up restarting](../bugs/surroundings/systemd-gives-up-restarting.md).
- [`accept` seals a file whose log is gone](../bugs/ranking-disks/accept-seals-a-file-that-lacks-writes.md).
- [`--give-up` drops every replica of a name](../bugs/ranking-disks/give-up-drops-every-replica-of-a-name.md).
- [A time in an archive's gap gives an old state](../bugs/going-back/time-in-a-gap.md).
- [A voter learns of a hold late](../bugs/cut-off-replicas/hold-learnt-late.md).
- [Lock erases a campaign's value](../bugs/client-libraries/lock-erases-a-leaders-value.md).
- [A repeated Lock call leaves its key](../bugs/client-libraries/retried-lock-waiter-keeps-its-key.md).
- [Health watches need no credential and almost no charge](../bugs/memory-budget/health-watches-use-up-the-budget.md).
- [A restore takes two archives of one cluster for one history](../bugs/going-back/two-archives-across-a-rollback.md).
- [TimeToLive overstates around a change of leader](../bugs/cut-off-replicas/time-to-live-overstates.md).
- [Orders are not logged](../bugs/surroundings/orders-are-not-logged.md).

Three messages were also corrected: a backup's refusal advised copying only the storage file, a partial replica blamed an upgrade for an upstream with no file, and a repeated forced promotion advised `accept`.

## No bug, by reading

| Lead | Why not |
|---|---|
| Fragments of a watch response are cut at 2 MiB, whatever `--max-request-bytes` is | A client joins them to the same events |
| One result that cannot be decoded puts its batch in doubt | An unknown outcome is never a wrong answer, and a sound peer sends no such result |
| A change of a rate, or a swap, refills every bucket | A bucket holds one second's requests, and only root or a swap can cause that |
| A keep-alive's header can be older than an acknowledged write | No promise covers it |
| `--until TIME` gives an older state if the archiving replica was cut off | The manual says so, and the command prints the time that it reached |
| Slow transfers pin pages until the donor's disk is full | A pin holds at most its own file's length, and a donor has few transfers |
| Behind haproxy, a put applies twice when its replica is killed | The proxy or the client sends it again, as it does to etcd |

## Not tried

| Lead | Could be |
|---|---|
| An emptied archiving replica gets a gap under a sole voter with `--fan-out 1`, or beside a large file | A gap, which is reported |
| Before a cut, the replies of writes that etcd carries out are outside the memory budget | Memory |
| A silent old voter holds a switch of regions for 30 s, where the manual says 10 s | Time |
| `revert` gives a listing 10 s for each chunk | A failed command, past tens of millions of keys |
| A replica with no file yet says that a request needs a newer release | A misleading refusal |
| Small reads outside a partial replica's prefixes share a call with reads of 1 MB | Refused reads |
