# A swap that ends

**Status:** current.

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

| A read replica fetches 1.5 GiB at 60 MiB/s, while 2.5 GiB is logged. One run each, on real processes | Installs |
|---|---|
| a8a9fc5 | 2 |
| The hold sized by the file (db22b94) | 1 |

What it costs beside a spool: every voter keeps those bytes, and not only the receiver. They fit in the room that each needs for a swap of its own. Memory grows by 4 bytes for each held entry, and there is a descriptor for each segment.
A voter that restarts during a hold reads that much more log. Where a disk has no such room, the hold gives way and the replica needs another file.

## A slow applier

Raft refuses a snapshot at or below its commit index, and the voter has acknowledged the entries after it, so the ordinary swap cannot be used: it resets the log.

| Option | Verdict |
|---|---|
| Stop acknowledging, until the leader trims its log and offers a file | Not built. A voter whose disk is sound would drop out of the majority on purpose |
| **Fetch a file unasked, and leave the log alone** | Chosen. On disk, the result is what the applier and flusher would have left |

It starts when the log that is committed, applied by a peer and not applied here outweighs both the file and 512 MiB. A byte of log costs several times a byte of file, so an earlier start would be quicker. But a replica that has just installed would then often install again.

With 80 MiB/s of log and a pause of 100 ms after each batch, a voter's directory grew to 1,434 MB in 20 s. With overtaking it peaked at 616 MB, and the voter took two files.
Forty seeds of the simulator met 36 such files.

Three details were easy to get wrong:

- **The applier may pass the file while that is being committed.** So the commit runs on the applier, between two batches.
- **Raft may campaign once it hears that a change of members is applied,** and the applier skips entries in silence. So raft gets the file's members first.
- **The donor may be of another history.** The file waits until this voter knows that its entries are committed, and the two histories are then compared again, digests too.

An applier that hangs for good is not overtaken, since it is the applier that publishes. A slow read replica needs none of this: it takes entries only as fast as it applies them, so the hold above bounds its lag.

## Why healthy replicas refused writes

`bench --writes 60000 --reads 10000 --machines 4000 --keep-alives 400` took 37 to 40 s to catch up, and a fifth of its writes failed. Every replica's metrics were sampled each second in two smaller runs, of five replicas on 13 shared cores.

| Writes offered | The cluster applies | Transfer | Refused at healthy replicas |
|---|---|---|---|
| 36,000/s | All, throughout | About 2.5 s; caught up in 4.1 s | None |
| 52,000/s | 35,000-40,000 before the fault, 50,000-60,000 with one replica away, 22,000-49,000 after its return | 10 s, at 120 MB/s; not caught up in 14 s | 186,000, of which the throttle refused about a quarter |

So the swap refuses nothing itself. The load was at what the machine could apply, the queue for the log filled its share of memory, and slow read rounds brought on the throttle. A replica's return takes back a fifth of the machine, and adds a transfer.
The cure is capacity, in the applier, the flusher and the log. What belongs to the swap is to be short and cheap, and three things kept it from that: the pacer, the applier's share, and [compression](sending-the-difference.md#compression).

## The pacer slowed down for others' stalls

The 120 MB/s above is the pacer's floor. One wait of 10 ms, for a processor too, set the pace from the mean so far, which included earlier pauses.

| Rule | Stalls of 15 ms at every third step of 1,000 (6 s unpaced) | Forty such steps, then one in forty (2 s unpaced) |
|---|---|---|
| Pace once stalls take a quarter of 250 ms, as in b32ac4e (9973c42) | 18.8 s | 19.1 s |
| **And stop if a stall comes while under the measured limit** (7f1760c) | Under 7.5 s | Under 2.5 s |

Those are from a model of the disk, in `pacer_test.go`. I took the first rule for the cure, since small runs no longer met it. Then full-size runs on a saturated disk caught up in 17 to 20 s at every load, which is the pacer's limit of 16 s and a replay.
The model's rate-limited volume is still paced as before. No real one has been tried. The log line "swap: stage" now says how long was spent in writing, in write-back and in pauses.

## A share that ends it

Applying was upkeep, which gives way every 4 ms and rests while requests queue: about a fifth of a processor. That can be less than the cluster's writes need. Now the applier, the receiver and a feed's backlog stop giving way once they have been at work for 2 s without a break (23dd6e5).

| Three replicas with three processors each, 35,000 writes/s, and 12,000 reads kept in flight at the one that returns. One run each | It applies | Caught up | Read p99; longest | Its memory |
|---|---|---|---|---|
| Always giving way | 23,000-42,000/s, against the others' 32,000 | Not in 15 s, and not gaining | 295 ms; 474 ms | 404 MB |
| **Not after 2 s** | 22,000-33,000/s, and then 44,000-75,000 | 14.9 s | 336 ms; 489 ms | 539 MB |

With one or two processors it still gives way, since [reads then wait over a second](../load/reads-first.md). Such a replica may stay behind, with its log bounded by overtaking.
Where replicas share a saturated machine, the kernel gives each thread about half a core, and no order inside the process changes that.

Two other ways were weighed and not built. The leader could slow writes for a replica that is not gaining, but one slow machine would then slow all ([since built](slowing-writers-for-a-voter.md), with bounds). The replica could refuse its own clients' writes, but the throttle already does that when reads suffer.

The applier also read each megabyte of its backlog itself, between two batches: 6 to 10% of its time, before it became three times quicker. A reader of its own now keeps its queue full (d6cdcbb). That was not timed by itself.

## Where it stands

The load of 60,000 writes a second, at 7f1760c, with the quicker applier, flusher and log of that commit. One run, of five replicas on only 13 cores.

| Transfer of 2.2 GB | Caught up | Writes failed | Read p99; write p99 | Most anonymous memory |
|---|---|---|---|---|
| 2.95 s: 1.2 writing, 1.35 in write-back, none paced | 6.1 s | None | 68 ms; 117 ms, against 51 and 152 before the fault | 373 MB before, 476 MB in the swap |

The transfer is now bound by the disk, which took 1.6 GB/s in all. The replay gains 65,000 entries a second on the others. The goal of 4 s needs a disk with more to spare, or fewer bytes for each write. A file of 12 GB has not been swapped with this code.
