# The gRPC front end: tuned grpc-go against a small server of our own

**Status:** current.

## The problem

A replica holds 8,000 connections. Each has two idle streams and makes under two calls a second, so
nothing is shared between calls: no batched write, no warm stack, no warm cache line. Prototypes
showed grpc-go at 1.3-1.5 times etcd's calls per CPU-second even when it answered from a map, and at
about 70 KiB a connection. The goals were three times, and a fifth of etcd's memory.

## Both designs, measured

| Commit | Front end |
|---|---|
| `f0c38e8` | Stock grpc-go |
| `3c7d778` | Tuned grpc-go: 17,000 stream workers, fixed windows, 4 KiB read buffers, a small header table |
| `fe202c4` | `internal/rpc`, with the same generated handlers and parked streams |
| `48a05f9` | The same, with one-key reads answered from their read round |

Five replicas on 20 cores of a quiet 32-core VM, 40,000 connections, 100 MB of values, 8 s of steady
load, three runs each. The command was `swapline bench run --data 100MB --fault none --warmup 2s
--steady 8s --scans 0.25 --server-cpus 0-19 --load-cpus 20-31`, plus the flags shown.

| Load | Front end | Read p99 | CPU a request | Anonymous memory |
|---|---|---|---|---|
| Full | `3c7d778` | 303, 319 ms; one run collapsed (7.6 s) | 262, 263 µs; 936 µs | 804, 830 MB; 1.5 GB |
| Full | `48a05f9` | 20.0-22.5 ms | 157-163 µs | 238-244 MB |
| `--scale 0.25 --client clientv3` | `3c7d778` | 11.8-14.3 ms | 685-691 µs | 682-723 MB |
| `--scale 0.25 --client clientv3` | `48a05f9` | 8.7-9.0 ms | 437-439 µs | 191-205 MB |

Tuned grpc-go used all the cores at the full load, so its p99 there is queueing. It was removed. Most
of what is left at a quarter of the load is raft rounds: see `wake-ups.md`.

## What each part is worth

A throwaway server answered 12,000 reads/s from 8,000 stock grpc-go connections, each with two idle
streams. A read waited for a batch that slept 1 ms. One run each, on a busy shared machine, with
`GOMAXPROCS=4`.

| Server | CPU a call | Anonymous memory |
|---|---|---|
| Stock grpc-go | 227 µs | 512 MB |
| Ours, with a goroutine for each call and stream | 124 µs | 173 MB |
| and the answer to bandwidth probes held | 100 µs | 171 MB |
| and inline calls and parked streams | 69 µs | 72 MB |
| and paced polling | 64 µs | 73 MB |

A third of the last figure is the `sendto` call, which on loopback includes delivery to the client.

## Decisions

- **Our own epoll sets, not a goroutine for each connection.** There is then no stack to keep or for
  the collector to scan, and a level-triggered set needs one read for each request, without the risk
  of missing a hang-up. TLS fits, because `crypto/tls` survives a temporary read error. There is now
  [only one](../load/tuning-the-runtime.md).
- **Paced polling.** Under steady traffic a poller looks once a millisecond (2 ms since: see `wake-ups.md`). In the throwaway server it
  saved 7% and added 2 ms at the median, and I expected to remove it. In the real one, with five
  replicas competing for cores, it saved 15% (157-163 µs against 189-193 µs at `48a05f9`) and cut the read
  p99 from 32-37 ms to 20-22 ms. A client that sends call after call turns it off.
- **Held probe answers.** This bends RFC 9113, which asks for prompt answers to pings. Only grpc-go's
  bandwidth probe is held, for at most 16 KiB of replies or 31 s. A test runs a stock client's
  keepalive while one is held, and fails if grpc-go changes the probe.
- **No strike count for pings.** etcd disconnects a client that pings more than once in 5 s. A ping
  costs us little, so only a flood (10,000 workless frames in a second) ends a connection.
- **No interceptors.** Metrics are built in, and one hook refuses calls that need a leader.
- **Replies are never compressed.** The protocol leaves that to the sender; gzip requests are accepted.

## The conditions for winning

| Condition | Result |
|---|---|
| h2spec, 145 cases | 142 pass; grpc-go passes 107 |
| grpc-go's interop cases | 14 pass, with and without TLS and gzip |
| Other clients | gRPC's C core (python3-grpcio) and nghttp2 (curl) pass |
| Fuzzing | `FuzzConn` needs no socket |
| Floods and slow readers | `abuse_test.go` asserts on memory |

h2spec's three failures are deliberate. A bad preface gets HTTP/1's 400 before the close. Plain HTTP
requests past their own limit get 503 before the stream limit is reached. A header table of the default
4,096 bytes is accepted although we ask for 1,024, since older clients ignore the request.

The lasting cost is that HTTP/2 denial-of-service advisories are now ours to follow.
