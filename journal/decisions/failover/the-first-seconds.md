# The first seconds after a start

**Status:** current.

Three faults showed only just after a replica had started. The [promise check](../../reviews/promise-check.md) found two, and the benchmark the third.
All figures are from 12 cores of a shared virtual machine with Linux 7.3. "Before" is `ec4d12f`, or for the cold file a later commit that reads files in the same way.

## Slow reads on a cold file

After a power cut of every machine, a two-core read replica took 0.50-0.59 s over 26 reads, and missed pings for 0.4 s.

**The set-up** had three voters and a read replica on two cores, with TLS, authentication and a file of 1.7-2.2 GB. All four were killed, and
the read replica's files were dropped from the cache. For 5 s from its start it got about 1,200 linearizable reads a second, a tenth as many
serializable ones and as many pings, on random keys. A slow disk was a cgroup's limit on its reads.

**Under the recorder's load the miss never came back.** In about 90 starts the longest read took 356 ms.

| Suspect | Tried | Longest ping |
|---|---|---|
| A cold file | On the quick disk, with two cores; with one | 62 ms; 150 ms |
| Too little processor | Up to eight busy loops on the two cores, or two on one, cold and warm | 178 ms |
| A slow disk | 200 MiB/s and 3,000 or 200 reads a second, with a cold binary too | 92 ms |
| Reads that queue behind syncs | The directory on a loop device | 42 ms |

No trace that was read had a handshake or a login among its long stretches. But most starts took 10 to 50 page faults that waited for the disk, where
[the design](../storage/pins-and-cold-files.md#cold-files) wants none. A file counted as warm until a sampled page, one in 64, was missing. Under
load, replay of the log or compaction presumably paid those faults on one goroutine, before the clients came.

**On a quiet store the clients pay them,** and two faults at once stop a two-core process. With no writes and 200 reads a second from the disk, that gave the
symptom: late reads and missed pings in the first second. It also showed a worse fault. A serializable read is never forwarded, and
its deadline was looked at only between lookups, so it waited for the disk's whole queue.

| Range over the starts | Starts | Faults | Longest ping | Longest linearizable read | Longest serializable read | Reads over 500 ms |
|---|---|---|---|---|---|---|
| Before | 16 | 0-148 | 2-627 ms | 3-789 ms; over 500 in three | 2.4-3.3 s | 472-1,178 |
| The first pass over the file marks it cold | 8 | 1-17 | 2-117 ms | 2-124 ms | 2.7-3.0 s | 484-521 |
| Cold from opening, and lookups have a deadline | 8 | 1-5 | 1-117 ms | 14-129 ms | 301-414 ms | 0 |
| Opening fetches the roots instead (`f028049`) | 8 | 0-1 | 1-7 ms | 3-63 ms | 301-303 ms | 0 |

The third row's stalls were two goroutines in one fault each. Readers start at the roots unchecked, and opening had touched only the first
quarter of each. Checking the roots also finds the file cold, and costs a warm start nothing. In the last row about 290 reads a start
were refused, which is about half of the serializable ones.

| For a read that waits for the disk | Verdict |
|---|---|
| Keep the port closed until the file is in memory | Not built. 8 GB takes 40 s at 200 MiB/s, and a peer could have answered the linearizable reads |
| Refuse serializable reads while the file is disk-bound | Not built. After a cut of every machine, all replicas would refuse for that long |
| Forward them | Wrong: the next read here could go back in time |
| Look up on another goroutine, and refuse at the deadline | Chosen (`replica/coldread.go`). No new lookup starts while one is overdue, or the queue would never clear |

The first pass also held its processor for 10-27 ms at a time, since no read of a quick disk is long enough for Go to take it back. It now
takes turns. On one core the longest pings were 67, 71, 94 and 137 ms without that, and 54, 59, 60 and 255 ms with it, so the gain is not proved.

**It is not proved that this was the check's miss.** That store had been under load, and its machines were not used again. With no leader, a read
waits 220 ms before it is refused, so any stall of 0.3 s would have done.

## A leader that is soon back

A power cut closes no connection, so the followers kept their leader. It restarted as a follower and asked for votes. They refused, since
they had a leader, but each request counted as hearing from it. So they were in touch while every round failed, which is what
[a full network](full-network.md) looks like.

Every link opens with a number that its sender drew at its start. A new number from the leader now counts as its hanging up (`3f75a2c`).
Not counting the requests would have ended the false alarm too, but left the cluster without a leader until the election timeout.

Five voters, with 200 reads a second at the followers, three runs of each. The lab's proxies hid the leader's end (`Node.Vanish`).

| Leader away | Before: `too many requests`; last failed read | After |
|---|---|---|
| Started at once | 41, 71, 62; 0.90-1.03 s | 0; none failed |
| 200 ms | 6, 61, 89; 0.97-1.40 s | 0; 0.23 s |
| 500 ms | 4, 0, 3; 0.99-1.14 s | 0; 0.53 s |
| 900 ms | 0; 0.99-1.18 s | 0; 0.93 s |

Before, the voters reported a full network for about 3 s in all nine runs of the first three rows. After, they never did.

## A crowd that reconnects

```sh
swapline bench --fault restart --data 100MB --steady 2s --settle 3s --server-cpus 16-23 --load-cpus 24-27
```

8,000 clients reconnected, and the slowest was greeted after 1.1 s. `ListenOverflows` rose, with `net.core.somaxconn` at 4,096, so that
second was TCP's wait before it repeats a SYN. I suspected the pacing of accepts. But the runtime's trace had the accept loop inside `accept4`
for 20-25 ms, five times in 170 ms, and every `fcntl` that copies a descriptor waiting with it. The kernel doubles a process's table
of descriptors as it fills, and in a process with threads each doubling waits for an RCU grace period.

The server now copies one descriptor to number 65,535 while it opens its disk, which grows the table once (`978b548`). That takes 512 KiB of the kernel's memory.

| | Before: overflows; slowest greeting | After |
|---|---|---|
| The full load | 1,039-2,941; 1.07, 1.07, 1.11 s | 0; 144, 244, 272, 361 ms |
| `--scale 0.4` | 2,153-2,884; 1.07, 1.07, 1.07 s | 0; 130, 131, 131 ms |

With `--tls` the gate still failed, at 1.36 s against 1.48 s in one run each. Nothing overflowed, and the load generator's four cores were 1.3 s behind,
so that run says little about the server.

## What is still missed

- A serializable read of one key at a past revision, or in a transaction, has no deadline while it waits for the disk. Nor has the
  read that first finds the disk slow.
- A file that loses pages later, when memory is short, is still found cold only by sampling.
- A start reads the whole log before it opens its port. With 1.5 GB of log on the slow disk that took over 5 s. Clients are refused meanwhile.

## One slow core after a power cut

[The fourth promise check](../../reviews/promise-check.md#the-fourth-check) found reads of up to 0.65 s on a one-core read replica that had just restarted.
That machine was slow: after outages of about a second it took 7 to 17 s to catch up, where those with two cores mostly took under 3 s.

**The set-up** had twelve one-core read replicas on separate machines, with TLS, authentication, a 1 GB ballast and the recorder's load. All lost
power together, and a probe sent each 100 reads a second as soon as it was connected. Four machines ran each design. A busy loop stood in for a
slow machine. Each cell is the median and the worst, over the starts, of the longest read. None of these designs was committed.

| The busy loop | Starts of each | `1fe944d` | Other designs |
|---|---|---|---|
| None | 20 | 203, 394 ms | One thread: 376, 473 ms. A second only for commits: 348, 465 ms |
| Nice 0 | 16 | 160, 253 ms | Warming the file a quarter of the time: 144, 248 ms. And the feed's backlog half of it: 142, 284 ms |
| Nice −7 | 16 | 223, **505 ms** | The same two: 235, **613 ms**, and 211, **570 ms** |
| Nice −11, for less time | 16 | 214, 344 ms | No collection below 300 MiB: 245, 492 ms. Warming a tenth of the time and the backlog a quarter: 127, 317 ms |

I first suspected the new second thread, but it halves these waits. The miss came back only with most of the core taken away, once in 16 starts
of each design, and within 1.1 s of connecting. No trace caught a miss, and those of other starts show no single cause. The backlog's frames take 15-30 ms each to decode, warming and
cold lookups spend up to 50 ms at a time in the kernel on threads of their own, and a collection lasts 50-100 ms. A read that waits 220 or 300 ms
by design has too little slack for all of that.

Only the heaviest pacing moved the median, in a run where nothing missed. It would slow every catch-up, so the server was left as it is, and **this miss stands**.
