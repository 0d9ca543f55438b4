# The benchmark: a fair, checked, open-loop load

**Status:** current.

The headline figures come from `swapline bench`, so a flaw in it is a flaw in every claim. It had to offer the
Tidewater load from one machine that also runs the five replicas, treat etcd and Swapline alike, and check answers
at that rate. [docs/internals/benchmarking.md](../../../internal/lab/bench/README.md) says what it does; this says why.

## The client

40,000 clientv3 connections cost more than the servers do. We built both: a small HTTP/2 client on one epoll loop,
and stock clientv3 connections behind the same interface. Both stay, because the second is the check on the first.

At half the Tidewater rates, 40,000 connections, Swapline on 18 cores and the load on 14 others of a quiet machine
(commit 05eac37, three runs each):

| Client | Cores for the load | Read p50 | Read p99 | Server CPU a request |
|---|---|---|---|---|
| clientv3 | 9.2-10.9 | 4.9-5.5 ms | 12-18 ms | 171-194 µs |
| lean | 2.0-2.4 | 4.4-5.1 ms | 11, 11 and 111 ms | 156-188 µs |

The 111 ms run had a generator lag of 23 ms at p99 and a host that was withholding CPU. So the lean client costs
under a quarter as much, and makes the server look about 10% cheaper than stock clients do.

It would have been easy to make it flatter the server by accident. grpc-go answers every reply with a window update
and a ping, and sends a deadline that differs on each call, which defeats header compression. The lean client does
both. A test taps a grpc-go server's socket and requires the same frames and headers from the two clients.

We guessed 25 µs a request, which would offer five times the Tidewater rates on 9 cores. It was 55 µs, and 14
workers could not keep that schedule while the servers were collapsing under it. A profile put 35% in `write`
(on loopback the sender also pays for delivery), 11% in the hpack encoder's maps, which are cold with 10,000
connections, and 4% in Go's system monitor taking the thread away during slow system calls. Commit 39ac21a encodes
each field once for all connections, makes raw system calls, and naps for 200 µs while busy instead of being woken
by each reply.

| At the Tidewater rates, three runs each | Cores for the load | Its lag, p99 |
|---|---|---|
| Before (05eac37) | 3.7-4.0 | 2.0-4.9 ms |
| After (13092e8) | 2.7-2.8 | 1.3-1.4 ms |

That is 40 µs a request, scans included, so five times the rates should take about 13 cores. We have not shown it:
on one 32-core machine the servers give out first, and that load needs copies on several machines. With
5,000 connections and a closed loop, where replies come in batches, 8 workers reached 354,000-369,000 requests/s.

## Checking without a shared history

A full history at 70,000 requests/s across processes and machines is too much to ship and check. Three choices made
checking local and cheap:

- A value's stamp (key, serial) determines its length and every byte, as a slice of a seeded corpus. Any process can
  check any value with one comparison.
- Each worker alone writes its machines' keys, and keeps the newest committed write of each. That is enough to catch
  a stale value, a mixed scan and a lost write.
- A key's `version` must rise by exactly one in each event, which finds a gap or a repeat with one integer a key.

The price: a read that is stale only by another worker's writes passes. `swapline torture` covers that. A tampering
proxy in the tests tells ten different lies, and each must be caught.

A value's size depends on the write and not only on the key. Otherwise the hottest key, which takes several percent
of all traffic, would set the bandwidth of the whole run by the luck of the seed.

## What the clients of an absent replica do

If they kept sending, a 7 s pause would queue 84,000 reads, and the run would measure that backlog and not the swap.
If they left for good, the swap would have no clients. So they go elsewhere for exactly the outage, and are back at
the instant of return, which is the worst moment for the replica. Watches stay, since a silent stream gives a client
no reason to move.

## Fairness to etcd

| Risk | What we do |
|---|---|
| Its 2 GB default quota | The same large quota for both |
| Different log retention | The same two flags for both |
| Swapline logs keep-alives, so its log fills sooner. Counted in entries, its outage was 6.6 s against etcd's 11.1 s | The outage is counted in writes |
| etcd keeps its retained log in memory, and loading makes entries of 140 KB | Load with a short log, then restart both systems before measuring |
| Checking a password for each connection would measure bcrypt | One token for the fleet |
| The two schedule auto-compaction differently | The benchmark compacts both, through the API |
| Incompressible or constant values would decide the transfer time | Values compress to 0.34 with zstd, a stated figure that a test holds |

etcd is not tuned beyond that. On a busy shared machine, at a quarter of the rates with 40,000 connections, three of
its five replicas panicked in one run while saving a snapshot. Its limit of 20,000 open files is the likely cause, as
in the research runs, but the log was gone before we had confirmed it. Such a run is reported as broken off, and no
figure is taken from it.
