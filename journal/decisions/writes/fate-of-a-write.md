# The fate of a forwarded write

**Status:** replaced in part by [replies from history](replies-from-history.md).

## The problem

A replica that had passed a write to the leader could not tell whether it was committed if the reply never came. It told its client that the outcome was unknown,
and no etcd client resends such a write. A killed leader cost hundreds of writes at the full load. A silent one cost more, and each waited a second for its link to be given up.

An unreleased build (`b32ac4e`) had stamps and a ledger. It left a write unknown if the leader stayed in office, or if the sender took a file without having expected to.
It also predated jobs and held replies. This design keeps its idea, and none of its delivery.

## Options

Only the last was built. The others were weighed by argument.

| Option | Why not |
|---|---|
| Resend at once, and have the state machine drop repeats by ID | The IDs and results would be replicated state: in the file, the hash and the flusher's work, for every write |
| Ask the new leader whether its log has the write | Its log has no results, and the answer holds only once it has committed in its term. By then the asker has applied the same entries |
| One-way batches, with every result from the sender's own applier | A sender whose applier or disk hangs would hold its clients' writes, which today pass through it unharmed. The leader would have to keep each reply that needs reading, with a pinned view, in case it is asked. The gain is small once most results are plain |
| A set of closed batches on the leader | It grows for as long as a term lasts. One index does the same |
| **A stamp on each command, a note of each on every replica, and plain results** | Chosen |

[Architecture](../../../internal/serve/write/README.md#a-lost-reply) has the rules. These were not obvious:

- **Most replies are plain.** That of a put, or of a branch that only puts, follows from two bytes and the revision. So no applier builds a message for it, the leader returns about 12 bytes,
  and every replica can afford a note of every forwarded write: 32 bytes with no pointer. Only other replies need the sender to ask for witnesses beforehand.
- **The stamp names an index as well as a term.** The leader refuses it if that index is past its log. Otherwise a sender that had heard of a history which was then rolled back could take a peer's notes for complete.
  The same index is what a marker closes.
- **The leader's refusal names a scope that it would take.** A member that reaches the leader only through a relay may not know the term. Without this, its writes would all have been refused.
- **The call is not abandoned when the route changes.** The log is consulted beside it. A leader that hands over still answers, and its answer may be the only one with a large reply.
- **A marker that raft drops closes nothing.** In a first draft a failed hand-over would have left an idle cluster refusing every forwarded write. That was found by reading.
- **The ID is drawn for each batch.** Two copies of a machine with its memory would count alike, and each could take the other's result.
- **The leader's own clients need no stamp.** Their proposals are matched by index and term. Two proposals may now wait at one index, where the earlier used to end unknown.

## Checks

| Check | Result |
|---|---|
| The five `TestNoWrite…EndsUnknown…` scenarios | Pass: a leader that is killed, silent or hung, also during a swap; a link that breaks; an upstream that dies |
| The simulator, whose seeds now all end with `lose-leader` | 12 of 12 pass |
| The same with a planted bug: no stamps; resending at once; trusting one's own applier after a file | Found by seeds 1, 1 and 2 |

In those scenarios, on four cores shared by two clusters, the longest pair of writes through a survivor took:

| The leader is | Sender following | Sender swapping |
|---|---|---|
| Killed | 59 ms | 135 ms |
| Silent | 391 ms | 669 ms |
| Hung in its log's sync | 81 ms | Not run |
| Hung in its applier | 2.1 s | Not run |

Each is one run, at a light load. With a link that breaks ten times it was 182 ms, and with an upstream that is killed 90 ms.
Torture with `lose-leader` alone and two read replicas passed ten such faults, with 7,370 writes. Four ended unknown, and the checker found none at a survivor.

## Still unknown

- The sender is itself cut off from every peer, stops, or was the leader and takes a file.
- No leader is elected within the write's 7 s.
- The reply is not plain, the leader's is lost, and the sender's applier never meets the entry. A witness has it only if the sender was already lagging, and it is under 512 KiB. The write is never sent again. [Replies from history](replies-from-history.md) later mended this.
