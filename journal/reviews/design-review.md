# Design reviews

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

Models made all four reviews. The [second](#the-second-review-at-e57814f), the [third](#the-third-review-at-e860e9f) and the
[fourth](#the-fourth-review) are at the end, and the rest is about the first version.

A model that had written none of the code read it for its design, and against bbolt 1.5.1, the gRPC protocol and etcd's Go
client 3.7.4. It read the swap, `api`, `rpc`, `replica`, `consensus`, `follow`, `watch`, `lease`, `peer` and `backup` whole,
parts of `state`, `raftlog` and `config`, and only searched `lab` for duplicates. The reading against raft is in
[by-component/consensus.md](../bugs/by-component/consensus.md).

The shape held. Imports point one way, and `.ci/imports` checks it. No file has 400 lines, and no function outside the tests
has over 60. `deadcode` finds nothing unreachable from the binary, and no experiment's switch is left. `any` stands only in type
parameters, format arguments, and where a library's interface asks for it.

## One wrong default: keep-alives after a revocation

Renewals enter the log without their credentials, many to an entry, so the receiving replica authorised them against its
own file. One that was behind went on renewing for a user whose right had been revoked, for as long as its transfer took.

| Option | Why not, or why |
|---|---|
| Put credentials in the entry, and check at apply | Exact, but a token is many times the size of a lease ID, and every replica would check every renewal |
| Refuse keep-alives while auth is on and the replica is behind | A client that has only that endpoint loses its lease in a long swap |
| Compare the auth revision with a peer's, and check here | The stale file still does not know which keys the lease has now |
| **Make the check a linearizable read** | Exact. It joins a read round, and a replica that is behind forwards it like any other |

Only the last was built. `TestAReplicaThatIsBehindRenewsByTodaysPermissions` failed before it. With auth off, nothing has changed:
keep-alives should not depend on read rounds, which give up sooner under overload. That left one gap,
[since closed](../decisions/operations/unsafe-defaults.md): a replica that had not yet heard that auth was turned on renewed for anyone. The cost with auth on, one
more reader in a round for each keep-alive, was not measured.

## A default that stayed at first: a restore keeps the revision

Clients that have seen later revisions then see them go back, and a fencing token can repeat. Raising it by default was
rejected. The right amount depends on writes that the backup knows nothing of. A raise also has to compact, which drops
history, and ends every watch in a move from etcd, where nothing went back. A restore without the raise now prints what it asks of
clients, and the manual's example has it. The default was [changed later](../decisions/operations/unsafe-defaults.md).

## What was written twice

| Found | Now |
|---|---|
| A sleep that a context ends, a send that never blocks, and a test's polling loop, each in several packages | `wait`, `wait/waittest` |
| Each package's own closures round `promauto`; `raftlog` alone unregistered its metrics | `metric` |
| Two `asStatus`. One could return Canceled or DeadlineExceeded, on which the Go client sends even a write again. No write reached it | One, which returns Unavailable |
| A new member's ID drawn in both `api` and `replica` | In `api` |
| etcd's range notation read in `state` and `watch`; peer URLs checked in `peer` and `api` | `state.Bounds`, `peer.ParseURL` |
| `backend/store.go` and `consensus/config.go` were named like other packages; `replica/status.go` held backups | Renamed and split |

The swap is spread over four packages, each with its own invariants, and the hand-off to the log writer was easy to miss. The
architecture page now lists the files in order.

## Assumptions

| Ours | Checked against | Result |
|---|---|---|
| No page is empty, an empty bucket is inline, and a branch repeats its child's first key | bbolt's `rebalance` | True of its writer, though its format allows more. A change there would make every replica doubt its disk, so a test now grows deep trees and empties them |
| The map never moves | `allocate`, `mmap` | `MaxSize` refuses growth before a remap |
| A pinned commit keeps its pages, its freelist among them | `ReleasePendingPages`, `releaseRange` | Holds |
| Two meta pages with the same commit, as an image has, open correctly | `meta` | Holds |
| The Go client resends no write on Unavailable | `retry.go` | Holds for keys. It does resend LeaseGrant and LeaseRevoke, to etcd too: a spare lease expires, and a second revoke finds none |
| It resends anything on Canceled and DeadlineExceeded | `retry_interceptor.go` | True, and no write's answer has those codes while the client still waits |
| It resumes a watch only on Unavailable and Internal, and joins only adjacent fragments | `watch.go` | Moves and overload use Unavailable, and one queue orders a stream |

Flow control, the two-step drain and refused streams in `rpc` were read for agreement with HTTP/2 and gRPC, and none differed.

## The manual

Its commands were run from a fresh clone on one machine, the long ones at a smaller size. Those that need systemd, root or
several machines were not, nor the two benchmarks in `docs/scaling.md`. One procedure failed. After a lost majority, it said to start replacements on empty directories, and
the cluster waited for ever if one had `initial-cluster-state: existing`, as the page on replacing a machine leaves it. It now
says to accept those directories too. Meanwhile `swapline status` called the waiting replica a learner; it now says joining.

## Left as it is

| What | Why |
|---|---|
| Our own page reader, HTTP/2 server, log and peer protocol | Each has its entry here, with the library that it replaced or refused |
| The interval tree in `watch` | 150 lines with a model test. etcd's is in a module that the server does not import |
| `peer` keeps spare goroutines in its own way, beside `workers` | A hot path, with another lifetime: they end with their connection |
| `snapshot` has its own frames, beside `peer`'s | It reads into one buffer, where `peer` allocates each frame, and it runs over any connection |
| An audit marker has the kind number of a Hash request | It is a stored format, and no client's Hash enters the log |
| `lab` has its own sleeps, and both the benchmark and the fault checker set up auth | The checker should share as little as it can with what it checks |

## The second review, at e57814f

Another model that had written none of it read the server's changes since `80e89cc`, and the manual against them. The server
was frozen by then, so what it found was fixed later. None of it gave a client a wrong answer.

| Found | How | Now |
|---|---|---|
| A defragmentation waited for spared garbage, but not for the sweep's first pass | Reproduced: 328,000 deleted keys, then `compact` and `defrag` at once. A compacted value was in a free page of the new file | The copy waits for the whole sweep (`8131d17`) |
| "Feed" named three unrelated things | By reading | A voter gets a *refill*, watchers *borrow*, and only read replicas have a *feed* |
| "Spare" named garbage that is left, leaves that are not rewritten, and room after a value | By reading | In `backend` and `state` it names the first. The others are *saved* and *tailroom* |
| `backend/sweep.go` also held a rate meter | By reading | `backend/rate.go` |
| Pools that were sized once followed a `GOMAXPROCS` that changes | By reading | They use `cores.Most` |
| Only tests used `rpc.Stream.Reply` | By reading | Deleted |

The swap is still about 1,250 lines in the order that the architecture page gives, and needs none of the new work on flushes.
Imports point one way, no file outside the tests has 400 lines, and every flag of `serve` is in the manual. The hardest part to follow is now the flusher:
`rest.go`, `turns.go`, `sweep.go` and `flush.go` share the flags `sweeping`, `spared` and `postponed`.

The manual's commands were run from a fresh clone on one machine, the long ones at a smaller size. That included three voters
under mutual TLS and authentication, a wiped disk, a replaced member, the three kinds of restore, both kinds of `accept`, and a move from
etcd 3.7.4 with and without its revision. Those that need systemd or several machines were not run, nor the timed runs of
`docs/performance.md` and `docs/scaling.md`, and of the test suites only samples. It also found
[a false alarm in the recorder](../bugs/by-component/faults.md#in-the-test-harness), which is fixed.

## The third review, at e860e9f

A model that had written none of it read each change to the server since `b9ed5fa` as it landed, with the sources of raft and
etcd's Go client 3.7.4 beside it. It found no stale or mixed read, lost write or early lease. All that follows was found by
reading and has been fixed. Only the first row was reproduced by the review.

| Found | Effect | Fix |
|---|---|---|
| The Go client logs in before each stream that it opens, and stops resuming on any error but an `Unavailable` that it does not recognise. Overload and congestion refused logins with `too many requests` | A client with a password lost its watches for good, just when a fleet reconnects. Overload did that before these changes too | A login has its own refusal (`98b722c`). `TestTheGoClientKeepsItsWatchOnlyIfALoginIsPostponed` shows both outcomes, with the real client against a stub |
| A search that left out the last upstream could conclude that the cluster had been founded again | With the other voters down and one address reused, a read replica would have set a good disk aside | Such a search proves nothing (`e079eec`) |
| The quickest round was remembered across a change of leader | A move to a distant leader would have counted as congestion, and held writes back, for up to 10 minutes | It is forgotten with the leader |
| Congestion refused serializable reads with the code that clients do not retry | They failed where any other replica could have answered | Only linearizable reads get it |
| A donor checked its file as deferrable work, though the transfer ends only after the check | On a busy donor it queued behind every scan, and a receiver waits two minutes | It has the rank of the sending (`d644fdb`) |
| Deferrable work rested while it held one of the few places in the run queue | Rests of 200 ms added up, in front of the watch hub and of new connections | The place is held only to yield |
| A follower acknowledges a compaction before it applies it | A `defrag` straight after could start from the old floor | It takes a read round first (`6ec4928`). A replica that is behind still goes ahead |
| The Go client stops renewing after one TTL without an answer | The slow lease clock keeps a lease that its holder has given up | Nothing to fix here; the guarantees say so |

| Assumption | Checked against | Result |
|---|---|---|
| An append may be cut to start at the follower's commit index | raft's `handleAppendEntries` and `maybeAppend` | Safe: raft still compares the term there, which it would have skipped |
| A round may ask the voter above its upstream | The round's code | The voter answers from a round that starts after the call, as for any read replica |
| Unpacking is bounded | `unpack` and the decoder's options | 2 MiB if the frame declares its size, and 4 MiB if not |
| The new frames and fields need no new protocol version | A mixed cluster: 3 voters and 11 read replicas, moved between `b9ed5fa` and this commit in both directions, four times onto an empty disk, under `torture record` | Every promise held, in 50 s with 22,683 writes and 26,704 reads. It ran on loopback, where a leader packs only refills. An earlier run, before `de8f64e`, packed live entries too and also passed |

Imports point one way, `deadcode` finds nothing, no file outside the tests has 340 lines, and the swap is still about 1,250.
It left four things standing: five overload mechanisms that were hard to follow, four meanings of "turn", compression in the wrong package,
and leases that one sick voter slows. The fourth review says what became of each.

The review also found that compressing writes before TLS lets their length say something about their content, and tokens travel in them.
It was first only stated in the manual. A warning is no fix, so since `f608fd3` entries are not compressed under TLS. That gives up the
saving in bandwidth there, and its effect on latency was not measured. Compressing each entry alone, without its credential, might win it back. No attack was tried.
It had a second cost, found by reading and not timed: `follow/framer.go` shared only packed frames, so under TLS each downstream's
frame was read and encoded again. Since `edb0f08` it shares plain frames too.

The manual's commands were run from a fresh clone on one machine, the long ones at a smaller size, and none failed. That covered the same
procedures as the second review, and `host`, `bench` in two copies and the example agent. Those that need systemd or several machines were
not run, nor the timed runs of `docs/performance.md` and `docs/scaling.md`, nor the tests behind `faults` and `crashpoints`.

## The fourth review

A model that had written none of it read the parts that the others had covered least: most of `state`, and all of `raftlog`, `certs` and
`loopback`. It checked what it doubted against the sources of etcd's server 3.7.4 and Go's `encoding/pem`. It made the fixes in this table itself, and
each has a test that failed first.

| Found | Effect | Fix |
|---|---|---|
| A transaction was serializable if all its operations were, and so also if it had none. etcd has the same rule | **A stale read that nobody asked for.** A follower that was cut off answered `If(the lock is mine).Commit()` with yes, after the lock was deleted. The differential test cuts no link, and the fault checker sends no such request | It is linearizable (`17ecffd`). Such a check now fails without a leader, where etcd answers it |
| `pem.Decode` passes over a broken block in silence, and only the first of two DER lists was read | In a file of several revocation lists, one that was cut short, joined without a newline or behind a byte order mark revoked nothing | The file is refused (`b0c777d`) |
| A no-break space in the settings file, found by running 60 variants of two files | The error named no cause, and the wrong line. No variant was misread | The message names it (`265eec5`) |

A search for runs of six repeated lines found 82 pairs. Those that were read, the longest, were imports, declarations or one-line handlers, and nothing was merged.

It then read each change since `ec4d12f` that others made, as it landed. It found no stale or mixed read, lost write, early lease, hang or leak
in them, and nothing that `b9ed5fa` would misread. It ran no mixed cluster. These were found by reading, and none was reproduced by the review.

| Found | Effect | Fix |
|---|---|---|
| An upstream 150 ms late now counts as not current, and a replica left such a one at once if any log was too short for it | One that had just swapped would drop a working feed, and need a second file | It waits 2 s first (`59c8bd3`, no test) |
| The search for a quicker upstream could end at the present one | A new session every few beats, which forgot the lag | That one is left out (`59c8bd3`, no test) |
| Working off a backlog counted as being too slow to feed others | Its downstreams left, and it took none for a minute | `59c8bd3`. A backlog of under 5,000 entries can still count |
| A slow disk read was noted only when it ended | During one of over 250 ms, reads waited with no deadline | `f028049` |
| The deadline on a slow disk covers neither a past revision nor a transaction | They can miss the 500 ms limit | Not fixed. The guarantees say so |

What stands:

- **Overload has five mechanisms.** [One table](../../internal/serve/admit/README.md#overload) now gives their signals and limits, but only runs show how they interact.
- One sick voter halves the speed of every lease, [on purpose](../decisions/failover/full-network.md#remedies). It is stated, and has an alert.
- Of the four meanings of "turn", only the slice of a processor is left. The others are a handshake's *slot*, the sweep's *pace* and an *appointment* for a
  file. But the word also names the poller's visit to a socket, a large read's share of memory and a member's leave to defragment.
- A read replica's health now has six flags: `Current`, `Strained`, `Spared`, `heldUp`, `caughtUp` and `quiet`. They affect only speed, but are hard to follow.
- A follower that becomes the leader keeps up to 16 feeds until they have moved. That was not timed.
- `swapline host` sets `GOMAXPROCS`, so on a machine with one core its replicas do not get the second thread of `114302a`.

Compression has moved to `peer` (`3b1ea4d`).
