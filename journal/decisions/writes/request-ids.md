# Writes that are safe to repeat

**Status:** current.

## The problem

[Stamps](fate-of-a-write.md) recover a reply that is lost between replicas. Nothing recovered one that was lost between a replica and its client.
A client whose replica died could only report an unknown outcome. In a torture run of 25 s, clients that stay with one replica had 869 such writes against 2,519 acknowledged, and 181 of them had applied.

Stamps cannot be stretched to clients. Their proof needs every entry since the stamp's index, in a ledger that is not replicated and that a restart or a swap empties.
The earlier entry turned down a replicated table, since it would cost every write a place in the file. So the question was how to make that table cheap.

## Options

Only the last was built. The others were weighed by argument.

| Option | Why not |
|---|---|
| An entry for each write, pruned in index order | At 90,000 writes a second that is 90,000 insertions and as many deletions in a tree, all of which reach the file. A minute of them is 5 million entries |
| Pages of notes in log order, which only repeats search | A first copy can arrive after its repeat, so it must look too. And a failure brings thousands of repeats at once, each of which would search a million notes |
| Those pages, with a hash table in memory | It must be rebuilt after each start and swap, and undone for a batch that the applier drops |
| Sessions that a client opens in the log, as in Raft's thesis | A commit before a client's first write, and 90,000 of them when a fleet starts |
| **Slots: one entry for each write that a client has under way at once** | Chosen |

A client draws a slot at random, and numbers the slot's writes. The state keeps only the last. So a proxy with 200 writes in flight has 200 entries, which replace each other in the overlay.
Nothing opens a slot. The ID's anchor, an index from before the first send, proves that a missing entry was not pruned.

## What was not obvious

- **Refusals must be stored.** Otherwise a repeat is refused, the client is told so, and the first copy arrives late and applies.
- **Not every refusal comes from the table.** The guard, the door and the memory budget refuse a repeat knowing nothing of its first copy. Marking each of those would miss the next that is added.
  So the table marks its own, and only for a repeat, which leaves the guard and the log of calls their usual errors. The client takes every unmarked refusal of a repeat for "unknown".
- **An entry holds no reply.** It has the revision before the write, the branches taken and the counts of deletions. The repeat brings the request, and the code that reads any reply reads this one. An entry of a put is 25 bytes of key and about 22 of value.
- **That request may not be the first's.** The entry's shape is checked against it, or a client with a bug could make a replica index past a list, or give a handler a reply of another type.
- **The user must not be in the slot's key.** It was at first, with a special case for switching authentication. A test by another model then had one write applied twice: while `--client-cert-uri-auth`
  is rolled out, one certificate has two names, and the repeat found no slot. The user is now in the entry, and a copy under another name ends unknown. The special case went.
- **A replica that ignores the ID would apply a repeat twice.** So a connection carries IDs only once its own replica has given an anchor, and the client's connections never reconnect. The proxy refuses to give one, since its own ID would hide its caller's.
- **The ID is a last field of the request, not a header.** A connection's calls share one set of checked headers, and a header that differs each time would end that.
- **The applier's memo of settings was emptied by any write to their bucket**, which is where the table had to go: the file has no ninth bucket. The memo now leaves keys that begin with `~` alone.
- **Pruning keeps no cursor and no count.** Each new slot looks at four entries, from a place that the index picks. Keys are hashes, so no client can choose to hide behind another.

## Cost

`BenchmarkIDs` applies and flushes puts of 200 bytes on 100,000 keys. Three runs of 600,000 each, on three cores of a busy machine:

| Slots | A put | The ID's share of a profile |
|---|---|---|
| No ID | 4.4, 4.4, 5.3 µs | |
| 200, as from proxies | 5.6, 5.7, 5.9 µs | 1.1 µs: storing 0.38, looking up 0.32, the key's hash 0.28 |
| 90,000, as from a direct fleet | 8.0, 8.1, 9.6 µs | 2.8 µs: looking up 1.3, pruning 0.7 (only while slots are new), storing 0.7 |

That is a tenth of the applier's core at 90,000 writes a second from proxies, and 3% at the direct fleet's 10,000. An entry of the log grows by 33 bytes. A write with no ID pays for one test of a flag.
Those runs had the user in the key. The key is not in the applier's preview yet, which is where the next microsecond is.

## Checks

| Check | Writes through the client or proxy | Unknown | Applied, with the reply gone |
|---|---|---|---|
| Torture, five voters, 31 faults | 1,968 | 0 | 16 |
| Torture with TLS, users and read replicas, 54 faults | 3,688 | 0 | 0 |
| Torture with all features together, 31 faults | 3,046 | 0 | 0 |
| 22 seeds of the simulator, 450 faults | 9,894 | 0 | 0 |

With a planted bug, by which a repeat is applied again, each of four seeds failed, with 14 to 38 writes applied twice.

## What is left

- **A compaction can take a reply.** Torture compacts up to the newest revision every second or so, and nearly all its writes ask for previous values. The ledger's [rescue](replies-from-history.md) covers that, and now keeps the leader's own writes too.
  It does not outlast a restart or a swap of the leader. The 16 above came in a run that killed all voters, though they were not traced to that. The client then learns that its write was applied, and no more.
  Storing such replies would have the applier read values, which it never does.
- **`resume` of a bare majority writes no entry,** so earlier IDs stay valid. The history that goes on still applies each once. If the absent voters prove to have had more, the choice that follows makes all earlier IDs unknown.
- **A repeat under a full prefix or a full store** is refused before the table is looked at, and ends unknown.
- **The table has no limit of its own.** A user who takes a new slot for every write can hold it at 11 million entries.
