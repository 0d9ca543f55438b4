# The fate of a forwarded write

## The problem

A follower that had passed a write to the leader could not tell whether it was committed if the reply never came. It told its client that the outcome was unknown,
and no etcd client resends such a write. A killed leader cost 738 writes at the full load. A silent one cost more, and each waited a second for its link to be given up.

## Options

Only the last was built. The others were weighed by argument.

| Option | Why not |
|---|---|
| Resend at once, and have the state machine drop repeats by ID | The IDs and results would be replicated state: in the file, the hash and the flusher's work, for every write |
| Ask the new leader whether its log has the write | Its log has no results, and the answer holds only once it has committed in its term. By then the asker has applied the same entries |
| One marker entry for each batch | Batches are merged and cut again at each hop, and only a prefix may survive. It would also add an entry to batches of one or two writes |
| Every replica keeps every write's result for a few seconds | Every replica would build each reply, a transaction's ranges too, and hold megabytes for the collector to mark, for the sake of one that is rarely swapping |
| **A stamp on each command, and results kept only on request** | Chosen |

A stamp is 20 bytes at the end of the command: a random ID of the batch, the command's place in it, and the only term in which it may be proposed. It is added while the call is encoded, so nothing is copied for it.
There is no new call on the steady path, and a relay passes it on like any other command. [Architecture](../docs/architecture.md#a-lost-reply) has the rules. Some were not in the first design:

- **The ID is drawn for each batch,** not counted from a boot number. Two copies of a machine with its memory would count alike, and each could take the other's result.
- **The sender asks for witnesses** when it is not following. One that is following and still gets a file within the write's 7 s learns nothing.
- **A peer's record must be whole from an index that was committed before the send.** The sender takes the highest that any peer has reported as applied. A start, an install or forgetting old results raises the peer's side.
- **A call is abandoned when a later term has a leader, not when the leader is forgotten.** A leader that was wrongly given up drops a cancelled call's writes, and no later term would come to prove that.
- **The term and the address come from one route.** I first meant to stamp with the newest term known. A write for the new term would then have gone to the old leader, and no later term would have decided it.
- **No batch leaves for an unknown term.** A model-made review found that a blank read replica, under an upstream that knew no term yet, could send one without stamps.
  After a lost reply a peer would have denied meeting it, and it would have been sent again. That was found by reading, and not provoked in a cluster.
- **The leader's own clients need no stamp.** Their proposals were already matched by index and term.
- **A stamp is its own proof of cluster version 2.** A follower can apply the raise before its leader does, which would otherwise have refused plain puts for a moment.

## Cost

`BenchmarkForward` (serve/write), for a batch of one write. The machine was shared, and the times ranged from 3 to 13 µs whatever the build, so only the counts say anything.

| | Allocations | Bytes |
|---|---|---|
| Without stamps | 16 | 1,176 |
| Stamps, with a context for each call | 22 | 1,736 |
| Stamps; the ledger cancels the batch's own context, which has one timer and not two | 14 | 1,104 |

The batch no longer sends a deadline, which spares the leader a timer too. The sender's applier pays a closure and a result for each of its writes that it reaches before the reply has come, and every applier
a look at each command's flags. Those were not measured apart. In `failure`, steady CPU a request was 244-268 µs before and 227-267 µs after, in three and four runs, before the saving above.

## Measured

`swapline bench --scene failure --size 0.2 --steady 4s --scans 20 --scan-keys 500 --mishap M`: a fifth of the full load, with five replicas and the load on six cores of a machine whose load average was 12 to 45.
The full load was not run. Each figure is one run. "Before" is `1a11b0e`.

| | 16c61bb | Before | After | Goal |
|---|---|---|---|---|
| Leader killed: failed writes at the survivors | 74 | 91, 98, 64 | 0, 0, 0 | None |
| The same, at the killed replica | 24 | 57, 35, 32 | 49, 36, 47 | |
| Leader silent: failed writes at the survivors | 968 | 195, 282, 210 | 0 in five runs | None |
| The same: longest linearizable read, with its retries | 2.56 s | 958, 802, 691 ms | 521, 555, 541, 490, 420 ms | 400 ms without reads |
| The same: longest scan, against 20-114 ms before the fault | 1.30 s, and 11 failed | 1.14, 1.11, 1.15 s | 387, 476, 489, 464, 360 ms | 500 ms more |
| Catch-up with no mishap | Not run | 2.03 s in a disturbed run; 1.3 s when the leader went silent | 0.49 s | |
| Donor killed: catch-up | Not run | 2.33 s | 1.38 s | 2 s more, and the resend |
| Donor silent: catch-up | 4.59 s | 3.61 s | 2.73, 2.88 s | The same |

- The catch-up of the last column is also shorter because a donor now sends only a difference. One run from before that change took 4.04 s with a silent donor, against about 1.4 s.
- A silent donor costs its 2 s of silence, 60 ms, and what had been sent. That is at the goal's edge, not inside it.
- The longest read is not the time without reads, which the benchmark does not record. A fifth of its clients stay with the silenced replica, and a read that is refused at a survivor may be refused there too, after 220 ms each.
  A reader at each survivor was without an answer for 290, 281, 299 and 510 ms, in four runs of `TestReadsGoOnWhenTheLeaderFailsInsideALongCommand`. I did not find why the last was slower.
- The benchmark cannot hang a disk. [The judge's](one-judge.md) 2.2-2.4 s for a hung donor were not measured again.
- Several runs of each build failed the 500 ms gate. In the one of the last column a read took 850 ms before any fault, on a crowded machine.

## Checks

| Check | Result |
|---|---|
| Torture with simulated disks and read replicas: 8 runs of 25 s without faults that lose a disk, and 6 of 30 s with every fault | Passed: 112,014 acknowledged writes, 381 faults, 205 installs |
| The simulator, 100 seeds of kills, partitions, pauses, one-way links, moved leaders and broken installs | Passed, with 2,582 faults |
| The same, 40 seeds, resending as soon as a later term has a leader | 15 seeds broke *each write applies at most once* |
| `TestNoWriteEndsUnknownWhenTheLeaderFails` and its twin for a swap, on `1a11b0e` | All four cases fail |

Torture still has writes of unknown outcome, about 3,900 in those runs. It kills and cuts off the clients' own replicas, and loses the majority.

## The scan gate

The gate on scans had failed once with a silent leader, unexplained. With 20 scans a second it failed in three runs of three, each at 1.1 s. A replica that is swapping passes reads to any fit peer
but the leader. After the election the silent one was no longer the leader, and its last report said that it was fit, until it had fallen 800 ms behind. A closed link drops that report, but silence did not.
A scan then waited until the link was given up. Now a report that came from the leader makes no helper, and the gate passed in the four runs since. The first of the five runs above passed without that change, by luck.

The margin is small: a scan can still be refused at a survivor and then at the silenced replica, 220 ms each. And one that is with a *follower* when that goes silent still waits a second.

## Still open

- A write that is lost while its leader stays in office, as on a reset link or in a relay that dies, ends unknown. It now takes two election timeouts to say so, where it took none.
  Having the leader refuse that batch from then on, and name its last index, would decide it.
- A reply of over 512 KiB is not kept for a swapping replica. Its write is then never sent again, and ends unknown.
