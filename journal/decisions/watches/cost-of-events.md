# The cost of sending events, and two things not built

**Status:** current.

At 250,000 machines, watches took [2.1 to 2.6 of the replicas' cores](../../measurements/where-the-time-goes.md), and up to 4.7 after a return.
In the proxied fleet, half of the senders' time was in the kernel, at 10 µs for each write. The cipher and the copies were a quarter.

## What each change gains

The proxied fleet at 250,000 machines, one run a row. The first two rows are from a busy machine and the others from a quiet one, so compare within those pairs.

| Change | Watches' share of the leader, steady | Returning replica: longest delay; away for |
|---|---|---|
| 286cadd5 | 0.48 of a core | 2.17 s; 7.9 s |
| **The TLS records of a large write share one system call** (1c46f6cb), for clients and peers. With [the link's window](sharing-the-link.md) | 0.48. Its writes were of 12 KB, which is one record | 1.51 s; 7.9 s |
| db10d9b5, with deliveries at most 20 ms apart | 0.49 | |
| **Up to 50 ms apart while processors are short** (e3ff47d2) | 0.42 | 1.36 s; 11.5 s |

The first change took the kernel's part of the returning replica's sending from 2.5 s to 1.7 s. The second costs the median event about 20 ms, and only where streams get several events at a time.
Responses are also fetched from memory ahead of their copying. That was not timed by itself.

The proxied backlog now leaves at the link's rate. At 500,000 machines, 8 s of it is 1.9 GB, which takes 1.8 s of what the link has spare.

## Sending the returning replica's streams to its peers

Four peers have four links. So a trial moved every stream as soon as the replica found itself far behind. One run each at 250,000 machines, on a quiet machine:

| | Longest delay of its watchers | Watch p99 | Read p99 |
|---|---|---|---|
| Proxied, away for 11.5 s: borrowing | 1.36 s | Within the gate | 52 ms |
| Moving, with deliveries 20 ms apart | 1.95 s | 1.28 s | 70 ms |
| Kubernetes, away for 7.3 s: moving | 2.57 s | 2.42 s | 37 ms |

Moving lost. The clients must make 100,000 watches again, and four hubs each read the history that one had read, on the goroutine that serves their own watchers.
One Kubernetes stream gains no link, and its previous values are read by one hub where a lender has six readers. Borrowing took 2.38 s there even at 286cadd5.
The trial was four lines in `keepCurrent` that called `Hub.move`, and was not kept. It may still win where the link is slow and processors are spare, which was not run.

## Compressing a backlog

kube-apiserver accepts gzip. These are responses made of the benchmark's values, at deflate's level 1, and inflated as grpc-go does. Three runs, in MB of events for each second of processor:

| Values | Response | Size left | Deflating | Inflating |
|---|---|---|---|---|
| Real | 280 KB, with previous values | 0.27 | 200-205 | 208-223 |
| Real | Two events, as in the proxied fleet | 0.57 | 42-46 | 74-88 |
| Encrypted | 280 KB, with previous values | 0.96 | 85-196 | 147-212 |
| Encrypted | Two events | 1.01 | 23-28 | 105-117 |

**It does not pay, and was not built.** A client inflates one stream on one goroutine, at about what a link of 200 MB/s carries uncompressed, and a sixth of 10 Gbit/s.
gRPC compresses each message alone, and the like watchers that could share the work get small ones. It would pay for large responses of real values on a link well under 200 MB/s.
The link's window measures that rate, and would be the switch.

## Also weighed

| Idea | Why not |
|---|---|
| Reading a delivery's previous values in the file's order | The benchmark's heartbeats go round in strict order, so their records are neighbours. Real ones have jitter, which spreads a delivery's over 30 times as many records |
| Letting a broadcast wait for each connection's next reply | By arithmetic it saves a quarter of the writes, or 0.07 of a core, and holds a buffer for each connection. A broadcast costs 24 µs a connection, of which 18 are the kernel's |

## What stands in the way

The Kubernetes backlog left at about 375 MB/s on a busy machine, while the borrower, the sender and the client were each under half busy, and the watcher was mostly stalled.
That points to the stream's 1 MiB, which a fast link empties before the hub has refilled it. With 4 MiB, a backlog of 13.8 s at 30,000 machines took 0.87 and 0.66 s, against 0.93 s and a disturbed 5.4 s.
Those runs had four full cores, and so cannot show it. The limit stays until a run at full size does. No undisturbed run of that fleet through a swap was made after these changes.
