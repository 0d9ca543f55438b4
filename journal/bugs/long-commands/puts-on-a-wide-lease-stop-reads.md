# Small puts on a lease over many permissions stopped all reads

**Status:** fixed.

**Found by** a model-run test that recreated [a report against etcd](https://github.com/etcd-io/etcd/issues/15993).

**How it showed.** A user with 2,000 prefixes kept a key under each on one lease, and wrote them all again. Reads stopped for 5 s, and another user's lease of 3 s was lost.

**Cause.** A put with a lease is checked against all of that lease's keys, with a seek for each permission. That took 2.5 ms, and counted as nothing, so the leader let the whole burst into the log.

**Fix.** Three parts, of which none changes what an entry does:

- The leader weighs the checks of any caller with over 16 roles or spans (`state/accesswork.go`). It splits keep-alives into entries by that weight.
- The walk passes over keys, and seeks only after 16 under one permission.
- The applier ends a batch after 50 ms, whatever it has counted. That covers work which nobody has thought of.

The burst now takes 2.1 s on a busy machine, and the slowest read 106 ms (one run). [The cost to usual requests](../shared-queues/polls-of-time-to-live-overwhelm-the-leader.md#cost) was within the noise.

| Weighed | Why not |
|---|---|
| Give puts the note that keep-alives have | Another user's put drops it, so the work would need counting anyway. Reading a note of 2,000 spans costs about what the new walk does, by reckoning |
| Count the checks towards making a command a job | Old entries would apply differently, and a job checks rights in its first entry anyway |
| Charge each keep-alive for all of its caller's spans, with no walk | A proxy with 40,000 prefixes and one key on each lease would get three keep-alives into an entry |

## Every command

| Work | Before | Now |
|---|---|---|
| The walk of a lease, for a put, a transaction, a keep-alive or a refused revocation | Not counted | Counted |
| Looking each key up in a caller's many roles | Not counted | Counted |
| Decoding a large role or user, to add, grant, revoke or delete | Only for a role's permissions | Counted |
| A backlog of keep-alives, stamps or refused commands | Never ended a batch | Ends it by time |
| Deletions, comparisons, copies, expiries, steps, reports of tokens, copies from etcd | Counted | The same |
| Refilling a cache: a role's spans, a quota's tally, the leases of each owner | Not counted | The same. It happens once for each change, and only the batch's time covers it |
| A withdrawal's search for an older rival | At most one step's work | The same |

**Left.** One transaction is one entry. If its puts name many leases that each span very many permissions, it walks them all: about 0.1 s for a million keys, by reckoning. Nothing else is then in the log beside it but keep-alives and one more such entry.

**Tests.** `TestPutsOnALeaseOverManyPermissionsStopNoRead`, `TestLeaderCountsTheChecksOfAWideLease` and its neighbours, `TestBatchOfUncountedWorkIsPublishedInParts`.
