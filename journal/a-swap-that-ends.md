# A swap that ends

## The problem

Two loads had no end, both measured at 9055fe2.

- A one-core read replica installed a file of 5.4 GB three times, 18 s each, under 70 to 155 MB/s of writes. Peers held 2 GiB of log for it, and more than that was written during each transfer. Voters had the same limit.
- A one-core voter under 55,000 writes a second saved every entry in time, so raft never offered it a file. Its log cannot be trimmed past the applier, and grew by 35 MB/s.

## The log during a transfer

The plan was to send the log beside the file. Working out how much log there can be changed that.

A file of F bytes comes at r bytes a second while the log grows by w, so F·w/r bytes are written meanwhile. A replica that follows the log takes each byte over the same link, writes it twice and applies it.
That is more than a byte of the file costs it. So if it can keep up at all, w is below r, and **the log of one transfer is smaller than the file**. If the log is larger, a second file is cheaper than the log anyway.

| Option | Verdict |
|---|---|
| The donor streams entries beside the file, into a spool that later feeds raft or the feed | Not built. It needs a second log, frames, resuming, a comparison of histories and crash points, for voters and for read replicas. It saves no time: nothing can be applied before the file is whole, and the refill is quicker than the applier |
| Reset the log when the file is offered, and follow the leader with the applier stopped | Not built. The voter would acknowledge entries and could win an election with no state. A crash would leave a log that does not go on from the file, which today means a doubted disk |
| **Size the hold by the file and the disk** | Chosen |

The limit is twice the file, for bursts and for a donor that is replaced, and 2 GiB at least. It is also at most three quarters of the log's size plus its disk's free space, taken again each second. The old limit ignored the disk, and could fill a small one.
The change needs no new message, so it works below cluster version 4, as far as the peers are upgraded.

What it costs beside a spool: every voter keeps those bytes, and not only the receiver. They fit in the room that each needs for a swap of its own. Memory grows by 4 bytes for each held entry, and there is a descriptor for each segment.
A voter that restarts during a hold reads that much more log. Where a disk has no such room, the hold gives way and the replica needs another file.

## A slow applier

Raft refuses a snapshot at or below its commit index, and the voter has acknowledged the entries after it, so the ordinary swap cannot be used: it resets the log.

| Option | Verdict |
|---|---|
| Stop acknowledging, until the leader trims its log and offers a file | Not built. A voter whose disk is sound would drop out of the majority on purpose |
| **Fetch a file unasked, and leave the log alone** | Chosen. On disk, the result is what the applier and flusher would have left |

It starts when the log that is committed, applied by a peer and not applied here outweighs both the file and 512 MiB. A byte of log costs several times a byte of file, so an earlier start would be quicker. But a replica that has just installed would then often install again.

Three details were easy to get wrong:

- **The applier may pass the file while that is being committed.** So the commit runs on the applier, between two batches.
- **Raft may campaign once it hears that a change of members is applied,** and the applier skips entries in silence. So raft gets the file's members first.
- **The donor may be of another history.** The file waits until this voter knows that its entries are committed, and the two histories are then compared again, digests too.

An applier that hangs for good is not overtaken, since it is the applier that publishes. A slow read replica needs none of this: it takes entries only as fast as it applies them, so the hold above bounds its lag.
