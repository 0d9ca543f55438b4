# Design reviews

All but [the last section](#the-second-review-at-e57814f) is about the first version.

A model that had written none of the code read it for its design, and against bbolt 1.5.1, the gRPC protocol and etcd's Go
client 3.7.4. It read the swap, `api`, `rpc`, `replica`, `consensus`, `follow`, `watch`, `lease`, `peer` and `backup` whole,
parts of `state`, `raftlog` and `config`, and only searched `lab` for duplicates. The reading against raft is in
[bugs-consensus.md](bugs-consensus.md).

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
[since closed](unsafe-defaults.md): a replica that had not yet heard that auth was turned on renewed for anyone. The cost with auth on, one
more reader in a round for each keep-alive, was not measured.

## A default that stayed at first: a restore keeps the revision

Clients that have seen later revisions then see them go back, and a fencing token can repeat. Raising it by default was
rejected. The right amount depends on writes that the backup knows nothing of. A raise also has to compact, which drops
history, and ends every watch in a move from etcd, where nothing went back. A restore without the raise now prints what it asks of
clients, and the manual's example has it. The default was [changed later](unsafe-defaults.md).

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
was frozen by then, so only its comments were changed. **Everything in this table stands.** None of it gives a client a
wrong answer.

| Found | How | Effect, and the cure |
|---|---|---|
| A defragmentation waits for spared garbage, but not for the sweep's first pass | Reproduced: 328,000 deleted keys, then `compact` and `defrag` at once. A compacted value was in the new file | It stays in a free page, though in no backup. The manual had promised otherwise, and now says `compact --physical` first. The copy should wait for the whole sweep |
| "Feed" names three unrelated things, in `consensus`, `follow` and `watch`. "Spare" names garbage that is left, leaves that are not rewritten, and room after a value | By reading | Slower to learn. The architecture page now tells the feeds apart |
| `backend/sweep.go` also holds a rate meter | By reading | Tidiness |

Two more findings have been fixed since: pools that were sized from `GOMAXPROCS` now use `cores.Most`, and `rpc.Stream.Reply` is gone.

The swap is still about 1,250 lines in the order that the architecture page gives, and needs none of the new work on flushes.
Imports point one way, no file outside the tests has 400 lines, and every flag of `serve` is in the manual. The hardest part to follow is now the flusher:
`rest.go`, `turns.go`, `sweep.go` and `flush.go` share the flags `sweeping`, `spared` and `postponed`.

The manual's commands were run from a fresh clone on one machine, the long ones at a smaller size. That included three voters
under mutual TLS and authentication, a wiped disk, a replaced member, the three kinds of restore, both kinds of `accept`, and a move from
etcd 3.7.4 with and without its revision. Those that need systemd or several machines were not run, nor the timed runs of
`docs/performance.md` and `docs/scaling.md`, and of the test suites only samples. It also found
[a false alarm in the recorder](bugs-faults.md#in-the-test-rig), which is fixed.
