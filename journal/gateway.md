# The JSON gateway, and locks in the server

Patroni could not start: `/v3/` was a bare 404. grpc-gateway turns JSON into calls on a gRPC client. The question was what that client is.

| Option | Verdict |
|---|---|
| Dial our own port, as etcd does | The call then has the server's certificate. etcd has to refuse callers' certificates and ignore its own. |
| One shared connection inside the process, with the caller's name in a header | One account in the memory budget, so one stalled watcher could get every gateway call disconnected. A header that must never be forged. |
| Call the handlers directly | The cheapest, but a second way in, past admission and metrics. Every handler would take an interface where it has a stream, the one-key read included. |
| A socket pair for each call, whose remote address is the caller | Kept. The server sees an ordinary client, and its hot path did not change. |

Only the last was built. Its client is `net/http`'s HTTP/2 with gRPC's five-byte prefix, because grpc-go allocates a reply before its size can be charged.

## Cost

One replica on two cores of a shared machine. JSON callers read one key in a loop, and one gRPC client reads it every 2 ms. Three runs of 4 s each, alternated.

| 1,000 JSON callers | JSON reads/s | gRPC median | gRPC p99 | gRPC longest |
|---|---|---|---|---|
| Every call starts at once | 4,243-4,410 | 28-29 ms | 205-217 ms | 205-217 ms |
| Four starts a core (kept) | 4,036-4,237 | 0.76-0.79 ms | 5.4-6.8 ms | 106-160 ms |
| etcd 3.7.4 | 8,137-11,207 | 28-42 ms | 74-93 ms | 93-160 ms |

With no JSON callers the gRPC read took 0.30 ms, and 3.7 ms at p99 (one run). I had expected the server's admission to be enough. It sees a call only after the
gateway has done most of the work. I did not trace the longest read; the thousand connections arrive in the same run.

A connection for each call halves the throughput beside etcd. Keeping one for each HTTP connection would save its set-up, but leaves two descriptors
behind every `curl`. The gateway is not for fleets, so I left it. 2,000 open watches took 72 KB each, as in etcd, and are charged 96 KiB.

## Mistakes in the first version

- A request could take the budget's one oversize claim, and a watch kept it while it stayed open. Requests now get only ordinary claims, and give them back once sent.
- A stream paid again for each large message, until it was refused.
- Go's HTTP/1 server discards an unread body at the first reply, which would race with a stream's reader. A body of known length is read first. Any other gets full duplex, and ends its connection.

## Web pages

A browser will POST plain text anywhere, so a gateway on `localhost` with no login is open to every site that its user visits. etcd allows that by default.
Here the gateway is new and on by default, which must not open stores that were safe. A request with an `Origin` needs `--cors`. That also stops DNS rebinding, since a POST always has one.

## Locks and elections

etcd runs its Go client inside the server for these. Here they are the handlers' own requests and a watch, with the caller's credential.
Lock and Campaign are registered as streams, which is the same on the wire. As unary calls, 32,768 waiters would have taken every place from reads.

A script of requests against etcd found one difference besides headers: etcd's two services turn every error's code into `Unknown`. We keep the code.
Reading its client showed another: a campaign whose lease ended while it waited is told that it won. Ours checks the key in the read that finds nobody ahead.
