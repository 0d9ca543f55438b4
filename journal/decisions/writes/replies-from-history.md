# Reading a lost reply from a peer's history

**Status:** current.

## The problem

[Known fates](fate-of-a-write.md) left three ways for a write through a survivor to end unknown. In each the write was applied once, and its reply was not plain.

| Case | Found by |
|---|---|
| The sender's applier met the start of the write's job, and a file then passed its end. The sender had stopped asking peers | Seeds 30933 and 31489, in which the error came at the instant of `swap: publish` |
| Peers kept no reply over 512 KiB | `TestASwappingReplicaGetsALargeReplyThatItsLeaderDiedWith` |
| Peers kept a reply only if the sender was already lagging when it sent the write | Reading |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Every replica reads and keeps every reply | Each would read every previous value, for a failure that is rare |
| Every replica pins the view of each reply | A view holds overlays and dead extents, which would delay the room that a compaction makes |
| The sender sends its command to a peer, which evaluates it again at the old revision | It needs a second implementation of comparisons, checks and counts of deletions |
| **Every replica keeps a recipe:** the branch that was taken, without values, and the revision before it | Chosen. The code that reads the leader's reply reads this one |

- A peer's answer says only that it holds the reply. The sender fetches it as it would from the leader, so it waits for room, and has no limit of its own on size.
- A compaction can take the history within the write's time limit, as torture's do. The replies that it would take are read just then, from the view before it: for 1 s and 8 MiB at most, newest first.
- A recipe copies its keys. Otherwise each would hold the whole message that its entry came in.
- An attempt now gets a job's outcome, and never its start. So it goes on asking peers until somebody has that.

The stamp no longer asks for witnesses.

## Cost

The applier's own processor time for an entry, on a replica that neither sent nor proposed it. Each figure is the range of three runs of 100,000 entries, on a busy machine.
An entry with no stamp stands for the old cost, since nothing of its reply is kept.

| Entry | No stamp | Stamped |
|---|---|---|
| A plain put | 2.1-2.9 µs | 2.1-2.6 µs |
| A put with its previous value | 2.6-2.8 µs | 3.3-4.2 µs |
| A grant | 1.1-1.4 µs | 1.3-2.2 µs |

Replies take up to 16 MiB on each replica, where they took up to 4.

## What is left

- A leader that stops in a very long job fails no write of another replica now, the job's included. Its own clients' waiting writes still lose their connections: it has to exit before they can apply.
- Peers forget a reply after 15 s or about 30,000 later ones, and keep 8 MiB of those that a compaction overtakes.
