# Node repeated a write whose reply was dropped

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md).

**Found by** a model-run test of [an earlier fix](../memory-budget/applied-write-passes-for-refused.md). Both releases have it.

**How it showed.** With a heap of 128 MiB, a transaction that put a key and listed 40 MiB applied three or four times.

**Cause.** The server drops a reply that it has no room for, in the applier or at the connection, and said so with a code that the client retries.

| Client | Sends a write again after |
|---|---|
| Go's, 3.7.4 | `Unavailable`, only if it had no connection |
| npm's `etcd3` 1.1.2 | `Unavailable`, `ResourceExhausted`, `DeadlineExceeded`, `Canceled`, `Aborted`, `Internal` or `Unknown`, whatever the message |

etcd's own errors for an unknown outcome are `Unavailable`. It has no such limit on replies, so the drop is ours.

**Fix.** A write from Node, known by its user agent, gets `DataLoss` in both places, with a message that says that it was applied. The other codes that
Node leaves alone all name a refusal. The replica that has the client decides, and knows an earlier leader's error by its message. Other clients, and Node's reads, get `Unavailable` as before.

**Cost.** Node's programs can see a new error. With the default policy they saw none until the write had been repeated, or the result of a repeat.
One that has turned retries off, and took every code but `Unavailable` for a refusal, must add this one. The releases' `ResourceExhausted` had the same fault.

**Test.** All three cases of `TestNodesWriteAppliesOnceThoughItsReplyHasNoRoom` failed without the fix.

## What no server can fix

The client also repeats a write after errors that it makes up itself. The repeat is byte for byte a new request, so a server that dropped it would lose real writes.
`TestNodesWriteAppliesOnceThoughItsReplyDoesNotArrive` is expected to fail. Its script did the same to etcd 3.7.4:

| Trigger | Times applied here | By etcd |
|---|---|---|
| The connection breaks in the first reply | 2 | 2 |
| The reply is over the client's limit of 4 MiB, which the server is not told | 3 | 3 |

A write on its way to a failing leader still gets `Unavailable`, as from etcd and as the releases' manual says. `DataLoss` there would fail programs at
every election that now ride through it, and a replica that dies would have the write repeated all the same.

**That was later reversed.** Since cluster version 4 a surviving replica learns a write's outcome through an election, so a time-out is rare, and a repeat after one is a second write.
Node now gets `DataLoss` for it. `TestNodeIsNotToldToRepeatAWriteWhoseOutcomeIsUnknown` failed without that. The two triggers in the table are left.

A model-run test of the fix gave the client each of the 16 codes from a mock. It sent a put three times after each of the seven above, so no code that the releases' manual
gives for an unknown outcome stops it. Under a leader of 1a11b0e, Node's write at an upgraded follower got `DataLoss` and applied once.
