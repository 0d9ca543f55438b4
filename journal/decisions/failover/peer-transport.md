# The peer transport: frames on a socket, and calls that say whether they ran

**Status:** current.

Replicas trade many small messages: raft traffic, read rounds and forwarded requests. At low and medium load their
system calls and goroutine wake-ups cost more than their contents. A forwarded write also has a need that is about
correctness: it may be sent again only if it certainly never ran.

Figures are from `go test ./internal/cluster/peer -bench .` over loopback, on a shared 32-core machine at a load average of about
12. Both ends are in one process.

## Why not gRPC or HTTP

I did not build these, so this is reasoning and not measurement.

| Option | Why not |
|---|---|
| gRPC | Every send passes through a writer goroutine, which is the "queued" row below. Its errors do not say whether a handler ran. |
| etcd's `rafthttp` | It is in the server module, and carries raft messages only. |
| `net/rpc` | No deadlines or cancellation, and a large reply blocks the small ones behind it. |

What is left to write is small: a handshake, a checksummed frame, a send queue and a table of pending calls.

## Who does the write

| Design | Echo of 40 bytes, round trip | One call of 32 in flight, 2 cores | Of 64, 4 cores |
|---|---|---|---|
| Queued: always wake a writer goroutine | 49-62 µs | not measured | not measured |
| Direct: the sender tries a non-blocking write (c9da0c2) | 16-18 µs | 13.3-15.7 µs | 7.9-8.3 µs |
| Direct, but queue a frame that follows a write within 5 µs (ec962d9, kept) | 18-19 µs | 7.3-8.3 µs | 6.7-6.8 µs |

I expected the second design to batch by itself under load, since frames that arrive during a write are queued. It barely
did. With few cores, no other sender runs during that write, so each frame paid for its own system call. The third design
takes a frame hard on the heels of another as the start of a burst, and has the writer yield once before it writes. The
clock reads cost the lone frame about 1 µs.

TLS always takes the queued path, because `crypto/tls` cannot make a partial, non-blocking write.

I considered skipping the read that returns `EAGAIN` after every message. With edge-triggered polling that can miss a
close that arrives together with data, and seeing a close at once is what makes failover quick. It stays.

## Knowing that a call never ran

A call ends in a reply, `ErrNotSent` or `ErrLost`. A replica that stops politely must leave no call lost, or every rolling
restart would fail some writes. Refusing new calls is not enough: a request can be on the wire as the socket closes.

So the callee stops taking calls, answers the running ones, and sends a goodbye. Whatever is still pending at the caller
by then never reached a handler. The callee then waits for the caller to hang up, because closing with unread bytes sends
a reset that can destroy the goodbye. `TestRestartsLeaveNoCallInDoubt` restarts a callee ten times under 16 callers.

## Silence

A partition gives no error. While calls are being made the caller pings every 250 ms, and gives up after four probes with
no byte in return. It counts probes and does not read the clock, so a replica that was itself paused blames nobody. Any
byte counts, and the callee acknowledges each piece of a large request, so a slow link is not taken for a dead one. An idle
connection pings every 5 s and closes after a minute.

Connections without pings set `TCP_USER_TIMEOUT`. Otherwise TCP's doubling retransmission timer keeps a healed link
silent for about as long again as the partition lasted.

## Large replies

A forwarded scan can be a gigabyte. It goes in 64 KiB pieces, and the next piece waits while 128 KiB are queued.
`TCP_NOTSENT_LOWAT` holds the kernel to the same, or megabytes would wait there ahead of a small call. A second connection
for large calls was the alternative, but the caller cannot know beforehand how large a reply will be.
