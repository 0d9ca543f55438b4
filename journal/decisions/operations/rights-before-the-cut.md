# Rights that are revoked on etcd before the cut

**Status:** current.

A permission that was revoked on etcd itself went on reading and watching for about 2 s, and saw what was written there later.
[Earlier tries](../../bugs/following-etcd/revoked-right-ends-late.md) had closed that, and were undone because reads failed while users were listed. Waiting now counts for more than a quick answer.

## Options

| Option | Verdict |
|---|---|
| Serve only root until the cut | Not built. A fleet with users could not move one client at a time |
| Compare etcd's auth revision in each round of reads | Chosen, but not enough. A watch has no rounds, and a round's keys can be newer than its rights |
| Also compare it before changes of keys are stored | Chosen. Nothing that was written after a revocation is in the mirror before the revocation is, so watches and serializable reads need no code |

## Cost

One replica, one etcd and eight clients shared three cores, with authentication on. Old and new ran alternately: three times with 1,000 users, and once with 3,000. A role was added on etcd every 0.8 s for the last two rows.

| | Before | After |
|---|---|---|
| Median linearizable read | 1.1 to 1.2 ms | 1.4 to 1.7 ms |
| Median put | 2.5 to 4.1 ms | 3.3 to 4.8 ms |
| Longest read beside changes, 1,000 users | 8 to 14 ms | 84 to 130 ms |
| The same with 3,000 | 13 ms | 212 ms |

No call failed. A round has 220 ms, so with more users or a slower etcd, reads get `Unavailable` after each change until the listing ends. Changes through Swapline have the same effect.
Each round and each stored batch is also a commit of etcd's, which callers share. Without users, nothing is asked.

## What is left

| Gap | Why it stays |
|---|---|
| A write that was checked before the revocation is made after it | [etcd has no condition on rights](../../bugs/following-etcd/write-on-its-way-passes-a-revocation.md) |
| Until the next comparison, at most about 2 s and a listing, keep-alives, serializable reads and new watches go by the old rights. They show nothing newer than the revocation | These make no round, and must not wait for a listing |
| Tokens of an old password work until a snapshot has come. [Most requests now wait for that](../../bugs/following-etcd/token-outlives-its-password.md) | Only a snapshot says whose password has changed |

Three ways to close the last gap were weighed, and not built at first:

- **End every token** at each change that a listing does not explain. The whole fleet would log in at once, and lose leases.
- **Hold all reads and writes** until the snapshot. One changed password would be an outage as long as the transfer. A role that is added and deleted between two listings looks the same, so steady changes would never let it end.
- **Keep a token of etcd's for each user,** and see whether it still works. Those expire, belong to one leader, and with JWT all end at any change.

**Tests** (lab/migrationtest). `TestARightThatIsRevokedOnEtcdReadsNoOldValueEither`, `TestARightThatIsRevokedOnEtcdReadsNoLaterWriteMadeThere` and `TestATokenEndsAtOnceWhenItsUserIsDeletedOnEtcd` failed before.
`TestAWriteOnItsWayToEtcdDoesNotPassARevocationThere` is expected to fail.

The last gap was weighed once more, from the code alone, and nothing was built. A password that is changed through Swapline also leaves a change that no listing explains. So the first way would end the whole fleet's tokens at each ordinary change of one password, unless the leader kept count of its own changes across elections.
The second way was built later, with such a count.
