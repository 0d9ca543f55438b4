# The JSON gateway, and locks in the server

**Status:** current.

Patroni could not start: `/v3/` was a bare 404. grpc-gateway turns JSON into calls on a gRPC client. The question was what that client is.

| Option | Verdict |
|---|---|
| Dial our own port, as etcd does | The call then has the server's certificate. etcd has to refuse callers' certificates and ignore its own. |
| One shared connection inside the process, with the caller's name in a header | One account in the memory budget, so one stalled watcher could get every gateway call disconnected. A header that must never be forged. |
| Call the handlers directly | The cheapest, but a second way in, past admission and metrics. Every handler would take an interface where it has a stream, the one-key read included. |
| A socket pair for each call, whose remote address is the caller | Built first, in b32ac4e. The server sees an ordinary client. It ran at half of etcd's rate. |
| A connection with no socket for each call (`rpc/local.go`) | Kept. Its stream has no window, so replies queue as for a slow client, and the gateway takes them from the queue. Checks, admission and charges are those of gRPC. |

Neither uses grpc-go's client, which allocates a reply before its size can be charged.

## Cost of the socket pair

One replica on two cores of a shared machine. JSON callers read one key in a loop, and one gRPC client reads it every 2 ms. Three runs of 4 s each, alternated.

| 1,000 JSON callers | JSON reads/s | gRPC median | gRPC p99 | gRPC longest |
|---|---|---|---|---|
| Every call starts at once | 4,243-4,410 | 28-29 ms | 205-217 ms | 205-217 ms |
| Four starts a core (kept) | 4,036-4,237 | 0.76-0.79 ms | 5.4-6.8 ms | 106-160 ms |
| etcd 3.7.4 | 8,137-11,207 | 28-42 ms | 74-93 ms | 93-160 ms |

With no JSON callers the gRPC read took 0.30 ms, and 3.7 ms at p99 (one run). I had expected the server's admission to be enough. It sees a call only after the
gateway has done most of the work. I did not trace the longest read; the thousand connections arrive in the same run.

A connection for each call halves the throughput beside etcd. Keeping one for each HTTP connection would save its set-up, but leaves two descriptors
behind every `curl`. 2,000 open watches took 72 KB each, as in etcd.

## Cost with no socket

`BenchmarkGateway`: one replica and its callers share four cores of a busy machine. Calls a second, in three alternated runs of about a second. Small values have 256 bytes.

| Request | Callers | etcd 3.7.4 | Swapline |
|---|---|---|---|
| get | 1 | 644-1,254 | 1,051-1,427 |
| get | 32 | 6,594-7,398 | 13,026-13,433 |
| get | 1,000 | 7,914-11,558 | 14,890-17,834 |
| get-1MiB | 8 | 267-364 | 395-424 |
| list-1000 | 8 | 274-331 | 451-589 |
| put | 1 | 440-621 | 483-608 |
| put | 32 | 4,608-6,536 | 5,989-10,667 |
| put | 1,000 | 7,506-10,329 | 11,340-15,653 |
| put-1MiB | 8 | 98-128 | 116-143 |

A lone writer waits for the disk in both. 3,000 open watches took 36 KB each, and are charged 48 KiB.

The one gap at first was 1,000 writers. A call held its start for up to 5 ms, so 16 writes that waited for the disk kept out all others.

| 1,000 callers put 256 bytes; two or three runs | Puts/s | A gRPC read beside them, median |
|---|---|---|
| etcd | 9,523-10,918 | 24-30 ms |
| A start lasts 5 ms | 3,386-4,847 | 0.8-1.1 ms |
| It ends when the request is passed on | 15,134-19,319 | 16-28 ms |
| 1 ms | 9,959-11,410 | 1.4-2.8 ms |
| 0.5 ms (kept) | 15,974-19,056 | 2.3-3.4 ms |

I had expected the third row to win. It gives up the pacing: the whole crowd then waits in the server, and wakes together.

## Mistakes in the first version

- A request could take the budget's one oversize claim, and a watch kept it while it stayed open. Requests now get only ordinary claims, and give them back once sent.
- A stream paid again for each large message, until it was refused.
- Go's HTTP/1 server discards an unread body at the first reply, which would race with a stream's reader. A body of known length is read first. Any other gets full duplex, and ends its connection.
- A reply with no room was `ResourceExhausted`, which passes for a refusal. It is `Unavailable`.
- grpc-gateway stops reading a stream at bad JSON, and tells nobody. Go notices a hang-up only by reading, so a chunked watch could have kept its place for ever. Bad JSON now ends the call.

## Certificates

The first version took the common name of the caller's certificate as its user. A proxy with a certificate of its own would then have lent that to every caller,
from the upgrade on. As in etcd, a certificate names no user here. etcd also refuses such a request, even with a token. We take the token.

## Web pages

A browser will POST plain text anywhere, so a gateway on `localhost` with no login is open to every site that its user visits. etcd allows that by default.
Here the gateway is new and on by default, which must not open stores that were safe. A request with an `Origin` needs `--cors`. That also stops DNS rebinding, since a POST always has one.

## Locks and elections

etcd runs its Go client inside the server for these. Here they are the handlers' own requests and a watch, with the caller's credential.
Lock and Campaign are registered as streams, which is the same on the wire. As unary calls, 32,768 waiters would have taken every place from reads.

A script of requests against etcd found one difference besides headers: etcd's two services turn every error's code into `Unknown`. We keep the code.
Reading its client showed another: a campaign whose lease ended while it waited is told that it won. Ours checks the key in the read that finds nobody ahead.

Calls with one lease share a key, and a call that fails deletes it. So a client that gave up and asked again could be told that it held, and then lose its key to the first call's
late deletion. Now each call writes the key, and a deletion compares the revision of its own write. A call that found the key there also needs an older key to be left, since an earlier call may otherwise hold.
Letting only the first call delete was the other choice. Two calls that both gave up would then leave a key that blocks the lock while its lease lives.

## Profiles of clients

Tests such as `fromGoClient` and `fromNode` stood in four files, and each stood for another quirk. `api/clients` now recognises the library and names the quirks. An unknown client, and any caller of the gateway, has none.
