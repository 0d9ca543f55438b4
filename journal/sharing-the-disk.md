# Sharing a disk among five logs, five flushers and a swap

## The problem

The Kubernetes fleet was held at 250,000 machines in [one run of three](toward-250000.md). After the replica's return, writes queued at the healthy ones with half of the processors idle.
Nobody knew what the syncs waited for. So runs of eadf1a9 on a fresh machine were traced: each block request with `perf`, the kernel stacks of waiting threads, and the leader's metrics each second.

## What the syncs wait for

**The device is one queue, served in order, and has two speeds.** It takes 2.5 GB/s until about 12 GB of new blocks have been written. From then on new blocks go at 0.5 to 0.75 GB/s, until some are freed.
In one test, a file was extended at 0.74 GB/s and overwritten at 5.9 GB/s a moment later. So the limit is probably the host's memory for its cache. A swap is just when the most blocks are new: the staged file, the logs that peers hold, and files that still grow.

**A sync is three to five requests in a row.** The volume is ext4 with no journal. For a file that grows, `fdatasync` writes the data, then an extent block, then the inode, and then waits for one or two flushes of the device. Each goes to the back of the queue.

**The queue was deep.** Each flusher kept 2 to 3 MB in it, and staging 4 to 6 MB.

| 250,000 machines, eadf1a9 | Device, MB/s | Busy | The leader's syncs a second | Writes applied, of 40,000 to 55,000 |
|---|---|---|---|---|
| Before the return | 350-575 | 51-64% | 714-903 | All |
| 5 to 12 s after it | 429-530 | 88-98% | 9-54 | 32,000-42,000 |

No request took over 11 ms then, and there were no discards. The earlier figure of 300 syncs a second was a mean of both states.
