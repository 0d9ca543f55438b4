# Three defaults that could give a wrong result

**Status:** current.

Each had been left with a sentence in the manual. Each is now closed by default, and has a test that fails without it.

## Revisions after a restore

A restored cluster went on from the backup's revision. A client that had seen later ones saw them repeat with other
contents: a resumed watch skipped changes without a sign, and a fencing token could be given twice. `swapline accept`
had the same fault and no flag against it, as it too can lose acknowledged writes. The reason for leaving it was that
only the operator knows how far to raise the revision.

| Option | Verdict |
|---|---|
| Refuse to restore until told to raise or keep | Safe, but breaks every script, in an emergency |
| Add a fixed amount in `restore` | The second restore of one backup repeats the revisions of the first |
| Take the clock in `restore` | Each member restores for itself, so their files would differ and all but one would fetch a file |
| **Take the clock at the founding** | One founder decides and the others copy its record. It covers `accept` too |

The new revision is the time in microseconds, as no cluster makes a million revisions a second. It stays exact in a
JSON number until the year 2255. A clock that is far behind leaves the old advice, a billion above the file's. A clock
that was far ahead at an earlier founding is the case that remains, and `--bump-revision` is for that.

The price is the history: a raise has to compact, or a watch would resume over the gap. A planned move from etcd has
lost nothing, so its page says `--keep-revision`. The file cannot show which case it is, so etcd's snapshots are raised
by default as well. `TestNoRevisionRepeatsInANewCluster` restores one backup twice and then accepts the disks. The crash
tests' ledger counts one revision a write, so their commands now say `--keep-revision`; nothing else in them changed.

## Keep-alives on a replica that has not heard of authentication

With authentication off in its own file, a replica renewed without asking, for as long as it stayed behind.

| Option | Verdict |
|---|---|
| A read round for every keep-alive | Exact, but rounds give up sooner under overload, and most clusters would pay for nothing |
| The leader checks its own file | Leaves a gap round a change of leader |
| A flag in the entry, checked when it is applied | Exact, but a replica of the earlier version would ignore the flag and diverge |
| **An invalid token in the entry** | Exact, and no new format: every version ignores a token while authentication is off, and refuses this one once it is on |

After that refusal the replica authorises the keep-alives by a linearizable read, so a rightful holder notices nothing.
A read replica marks such a batch with one more byte, which an earlier upstream ignores. With the token taken out, both
tests (`...ThatHasNotHeardOfAuthRenewsForNoStranger`) renew for a client with no credential.

## The peer port on loopback

Any local user could connect as a read replica and take the whole file, with authentication on.

| Option | Verdict |
|---|---|
| Refuse authentication without mutual TLS between peers | Breaks every cluster on one machine that works with etcd's flags |
| Check the other socket's owner once authentication is on | Earlier connections must be hunted down, and a blank replica does not know yet |
| **Always check the owner, on both ends** | No state. One netlink query for each peer connection |

The dialler checks too, since a user who binds a stopped replica's port would be sent the log. The kernel reports a
socket that is closed, or not yet accepted, with no inode and possibly as root's. So the check comes after the other end
has spoken, and wants an inode. Tunnels under another user, the earlier reason against this, need
`--peer-trust-local-users`. A replica run as `nobody` was refused by one run as root, with that advice in the log.
