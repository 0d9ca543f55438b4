# Where the state machine copies etcd's oddities, and where it does not

**Status:** current.

The state machine was written from a reading of etcd 3.7.4's source, and is compared with a running etcd by the
differential test. Clients are tested against etcd, so its behaviour is the definition, odd or not.

## Copied

| Behaviour | Note |
|---|---|
| Inside a transaction, a negative revision is "compacted"; outside, it means the newest | |
| Compacting at revision 0 works once | It needs an entry of its own, as the floor starts at 0 |
| The duplicate-key check misses a deletion with an open end | So a key can change twice in one revision, and a link between versions needs the place in the revision too |
| Enabling auth does not raise the auth revision | |

## Not copied

| etcd | Swapline | Why |
|---|---|---|
| With a sort target, no sort order and a limit, only the first limit + 1 keys are sorted | All keys are sorted, and then cut | It was copied at first, but "the two oldest keys" came back as two arbitrary ones. The differential test now names the order when it asks etcd. |
| Since 3.7, a keys-only range returns no lease unless it is sorted by value | It returns the lease, as 3.6 does | It was copied at first, but it is a regression, and a lock that looks for its holder's lease blocks on it |
| By its source, a transaction that deletes with an open end and then puts that key with `ignore_value` panics | The put takes the value from before the transaction | It would stop every replica |
| A transaction with no operations is serializable | It is linearizable | It was copied at first, and [gave a stale answer](../../reviews/design-review.md#the-fourth-review) to a check of a lock |
| Granting a range again can add a second permission, if another has the same start | It replaces the first | Narrowing a permission must narrow it |
| A key may be as long as a request | At most 32,000 bytes | See below |
| A reply may be 2 GiB, and any number are built at once | 1 GiB, and reads over 4 MiB take turns | Memory. A write whose reply is too large is still applied, as replicas with no client never build it. |

Long keys: etcd's keys are never bbolt keys, and ours are, so bbolt's limit of 32,768 bytes applies. Storing a prefix and
a digest would lose the order among keys with one prefix, and put a sort into every scan for a case that no known client
has. They are refused before proposal and again at apply, and an import that meets one stops and names its revision.

## Other regressions of 3.7

To look for more, the differential test was run once against etcd 3.6.18: three seeds of 3,000 data requests and three of 3,000 with
authentication, keys-only reads as drawn, and no RangeStream, which 3.6 lacks. The only difference was that 3.6 keeps AuthStatus for
root, while 3.7 and Swapline answer anybody. The replies that the test blanks or does not draw (Status, the hashes, Defragment, Snapshot, MoveLeader,
the member calls but for MemberPromote, and a watch's cancellations) were printed side by side. Swapline set every field that 3.6 did.

## Large deletions

A range deletion or a revocation is one revision, so it is one batch, held in memory until it is flushed. Deleting 600,000
keys of 1 KB took 1.5 s and left 520 MB of anonymous memory; etcd took 2.4 s (one run each, one member, a busy shared
machine). Linearizable reads wait for it on every replica. A tombstone for a whole range would avoid that, but watchers
need an event for each key anyway, and every read would have to consult the tombstones. It was not built.
