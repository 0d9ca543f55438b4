# Wake-ups, not requests, were the CPU cost

**Status:** replaced in part by [waits that follow the load](../reads/waits-follow-the-load.md).

## How we knew

With the small gRPC server in place (`48a05f9`), five replicas used 11.1 cores at the full load and
still 7.7 at a quarter of it. So about 6.5 cores did not depend on the number of requests. A profile had
the scheduler at 20%, raft links at 10% and the log writer at 8%, against 12% for answering reads.

The batcher let a batch leave at once if none was in flight and the last had under eight items. That
rule is right for a client that waits for each reply. But a replica gets 1,200 writes and 800
keep-alives a second from a fleet, so nearly each had its own messages and five syncs.

## Options

1. **Always wait out the spacing.** Not built: one sequential client would make 200 writes a second.
2. **Have the batcher guess,** from whether items join late in a wait. Not built: on paper it misjudges
   a few closed-loop clients whose round trip is near the spacing.
3. **Ask the connection.** The front end sees whether a client sends request after request. Each request
   is marked prompt or relaxed, the mark goes with forwarded batches, and one prompt request releases
   its batch. Chosen (`04083b2`).

My first test for "request after request" was a gap of 3 ms. A client that takes five endpoints in turn
would never have passed it, since the relaxed waits themselves widen its gaps. It is now eight
requests, each within 30 ms of other traffic.

## Spacings

The set-up is that of `grpc-front-end.md`, at `--scale 0.25`, one run each. The first row has stock
clientv3 connections and the others the lean client. The host was contended during the starred runs.

| Relaxed spacing: reads, writes | GOGC | CPU a request | Read p50, p99 | Write p50, p99 |
|---|---|---|---|---|
| None (`48a05f9`, three runs) | 100 | 437-439 µs | 2.9, 8.7-9.0 ms | 3.7, 12.0-13.8 ms |
| 1 ms, 3 ms * | 100 | 379 µs | 5.3, 30.7 ms | 10.5, 48.1 ms |
| 1 ms, 5 ms | 250 | 283 µs | 3.1, 6.7 ms | 9.0, 15.6 ms |
| 2 ms, 5 ms | 250 | 225 µs | 4.6, 8.7 ms | 8.7, 15.6 ms |
| etcd 3.7.4 * | 100 | 720 µs | 29.2, 160 ms | 22.5, 125 ms |

The price is median latency: about 2 ms on a read and 5 ms on a write, for clients that ask now and then.

## One timer in place of two

A read then waited for the poller's timer and again for the batcher's. Since `97090a2` the poller's pace
is 2 ms, and each of its passes starts one round. I expected a tenth less CPU, and got a gain inside the
noise. It stays for its latency: medians fell by 0.4 ms for reads and 1.3 ms for writes, and rose by 0.6 ms
for serializable reads. Three runs each, taken in turn:

| Load | Server | CPU a request | Read p99 | Write p99 | Anonymous memory |
|---|---|---|---|---|---|
| Quarter, clientv3 | etcd 3.7.4 | 757-761 µs | 25.6-50.2 ms | 20.0-39.9 ms | 1.4-1.5 GB |
| Quarter, clientv3 | `388ab6e`, two timers | 263-285 µs | 7.6-9.7 ms | 16.9-18.4 ms | 173-188 MB |
| Quarter, clientv3 | `97090a2` | 254-272 µs | 6.8-7.4 ms | 14.1-14.8 ms | 175-208 MB |
| Full | `388ab6e`, two timers | 121-134 µs | 11.8-13.1 ms | 23.0-25.1 ms | 235-257 MB |
| Full | `97090a2` | 117-136 µs | 10.8-12.8 ms | 20.5-25.6 ms | 239-242 MB |

That is 0.33-0.36 of etcd's CPU, just short of the goal of a third. At the full load, with five replicas
on one machine and one disk, both p99 figures are just over their goals of 10 and 20 ms. The two goals
pull against each other: wider spacings buy CPU with latency. [tuning-the-runtime](tuning-the-runtime.md) takes it from there.

## The collector

`GOGC=250` saved about a tenth of the CPU at the full load (147 µs against 169, both on a contended
host) and took anonymous memory from 257 MB to 384-426 MB. etcd used 1.4-1.5 GB, so a fifth of that
allows under 300 MB. The default stayed, until [a pacer](tuning-the-runtime.md#the-collector) replaced it. `GOGC=2000`
saved nothing more and had a p99 of 557 ms, probably from faulting in 1.4 GB of fresh pages.

Memory that doubled "during catch-up" turned out not to be the swap. Heap profiles each second showed
134 MB of dirty bbolt pages in one commit of compaction's sweep, on every replica alike.

## Smaller things

- Growing fresh goroutine stacks was 3.9% of a busy replica's CPU, half of it in read rounds. Batches
  now run on reused goroutines (`2048198`).
- The pollers pace themselves with a timer descriptor and not `time.Sleep` (`f74659f`). The runtime's
  source shows that processors marking for want of work poll the network but run no timers. Read p99
  at the full load went from 24.6-193 ms to 14.6-17.4 ms, and CPU a request from 121-137 µs to 136-142 µs.
  Other changes landed between the two commits timed (`f8db3b0` with the wider spacings, and `07e464a`).

## TLS

With TLS and authentication, a connection keeps about 7 KB more, half of it the record buffer in
`crypto/tls`. That buffer grows to fit the largest record that the client has sent and never shrinks, so
a fleet that writes large values will hold over 16 KB on each connection. The library has no way to release
it, and we do not reach into its fields.

8,000 handshakes at once, on two processors of a busy shared machine, three runs each:

| Handshakes computing at once | Longest call of a connected client | Whole storm |
|---|---|---|
| All | 1.15-1.58 s | 1.7-2.1 s |
| Half the processors (`55c80e3`) | 17-52 ms | 3.9-4.0 s |

A stall of over a second would also hold up heartbeats, so the slower storm is the better one.
