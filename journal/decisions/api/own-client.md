# A client and a proxy of our own

**Status:** current, but for what [one loop](one-loop-in-the-client.md) has changed.

## The problem

The servers recover from a dark zone in 0.4 s, and etcd's clients do not. With default settings, one dark voter [cost 9 of 50 agents their leases](../leases/clients-in-the-dark.md).
grpc-go pings no more often than every 10 s, and a write whose reply was lost cannot be repeated. The manual had seven rules for an agent's author, and our own example exited in an outage.

## Where it plugs in

| Option | Verdict |
|---|---|
| A balancer for grpc-go | It sees no bytes, cannot end one connection's calls, and reconnects unseen, which [IDs](../writes/request-ids.md) forbid |
| etcd's interfaces on a bare client (`NewCtxClient`) | `ActiveConnection` is nil, and `Dial` and `Sync` panic |
| A module of its own | Not needed. A program that imports the package links two small packages of ours, and no module that etcd's client does not |
| **etcd's real client, with interceptors that hand every call to our own `Conn`** | Chosen. The same `Conn` serves the proxy, torture, the simulator and the benchmark |

## Noticing silence

Probing 90,000 connections twice a second would cost the servers 1.5 to 3.5 cores. So a connection is probed only while something is due: an answer, or the next event of a busy stream.
Any byte counts as life. After 200 ms of silence it is probed, after 400 ms another replica is dialled, and after 700 ms it is left. Each answered probe doubles the wait, so a lock that is awaited for hours costs what an idle watch does.

- **It makes before it breaks.** A replica is left only for one that has answered. So a client that is itself cut off, or a cluster that is slow all over, loses no stream.
- **The probe's time is counted in ticks,** so a client that was paused does not blame its replica.
- **An idle watch sends one request for progress every 13.5 s,** which stands for the probe, and keeps its place ahead of compaction. A client with no stream sends nothing.
- **Writes are hedged too,** after 500 ms. A replica that is cut off from its peers answers probes, and would hold a write for seconds. A hedge that wins moves the whole client.
- **All traffic follows one connection.** A first design left streams where they were when calls moved. Each such client would have held two connections for good.
- **A busy replica is not left.** At first any hedge that won moved the client, and a move sends every waiting write again. In an overloaded run of the Kubernetes fleet, all writes then timed out while reads went on.
  That run does not prove the cause, since its load generator was saturated too. A failure now counts only if no call has succeeded there since the failed one began, serializable reads apart.
- **Distance is the time of the TCP dial.** It was first a third of the whole handshake. That is longest in the crowd after a failure, and would have slowed every later move of those clients.

## Never going back

A replica never goes back on what it has shown, but the next replica may be behind it. Revisions alone do not cover that, since a change of rights has none.
So after a move, serializable reads go as linearizable ones until one such read has succeeded there. A reply whose revision is still too old is asked for again, and a watch from now drops what comes before.

## The proxy

It decodes only requests that the client must look into, and only the header of most replies.

A token does not protect a certificate by itself: a cluster with authentication off takes any token, and there the certificate is the only lock. So the proxy asks whether authentication is on, at most once a second, and refuses TCP callers if not.
It also sends the gateway's header for them, on which a replica takes no user from the certificate.

## Measured

All of it on a machine that others were using.

| What | Result |
|---|---|
| kube-apiserver behind the proxy, with its replica paused, as a follower and as the leader | No list again. The slowest call took 0.51 to 0.53 s, in three runs of each |
| What the proxy adds to a median, three runs (`BenchmarkTheProxy`) | A read 0.25, 0.25 and 0.28 ms. A put 0.28, 0.29 and 0.34 ms. Six runs on busier cores gave 0.28 to 0.48 ms. The target was 0.3 |
| The proxy's memory | 41 MB, of which 28 are the pages of the binary. The target was 50 |
| The same while 100 watch streams all lag behind a flood | 390 to 480 MB, and 960 in a second flood with the first one's streams open |

The streams' windows of 4 MiB looked like the cause of that memory, and were not: it was 415 MB with 256 KiB. The window is now 1 MiB.

### The proxy's memory in a flood

A watcher that lags gets responses of 256 KB. Each stream held several copies: its frames, one piece, the decoded form, the encoded one, and the next response. gRPC's pool gives such a piece a whole megabyte.
These are peaks of `BenchmarkTheProxy/flood` on three busy cores, and vary twofold from run to run.

| Change | Peak, MB |
|---|---|
| None | 708, and 848 in a longer flood |
| No pool of buffers | 310 |
| That, and a window of 256 or 64 KiB | 157; 353 |
| A pool without the large size, no reading ahead, and the decoded form dropped before a send waits | 326 and 335. With a window of 256 KiB, 159 to 306 |
| **All but the first event stay encoded, and nothing is read ahead of a backlog** | **172 and 278** |
| That, and a window of 256 KiB | 214 and 224 |
| That, a window of 64 KiB and a collection at each quarter of growth | 132 and 132 |

On a quiet machine of 32 cores, the chosen form peaked at 178 MB, and at 43 MB without a flood. It added 0.33 ms to a read and to a put there, in one run, which misses the target of 0.3.
On three cores it added 0.18 to 0.38 ms, and 0.16 to 0.21 with `GOMAXPROCS=1`. So about half is probably the waking of threads. One processor would cap the proxy's throughput, and was not taken.

The window stays, since 256 KiB carries only about 100 MB/s at 2 ms, which an API server of 250,000 nodes needs.
**The target of 50 MB is missed while streams lag.** gRPC takes a whole message in before it hands any over, and queues a whole one for the caller, so each stream holds two or three whatever the window.
To do better, a replica would have to send this client smaller responses, or the proxy would have to close a lagging stream's upstream and resume it later. Neither was built.

### A history, and a module of its own

`torture run --client --secure` with seeds 9100 and 9101 made 71 faults and 53 installs. It acknowledged 3,089 writes through the client and the proxy, ended none unknown, and passed the checker.
A program outside the checkout fetched the package with `go get` through a git URL, registered a key and followed it. It also passes `go vet` for macOS and Windows.

### Under a fleet

`bench --client swapline`, with the Kubernetes fleet under real conditions. One run each. No answer was wrong, and no watch listed again.

At 125,000 machines a rolling restart was held: none of 1,173,740 calls failed, and the slowest took 647 ms. The generator, on grpc-go, took 8 cores.
In three other runs it fell behind, so they do not show what a failure costs. **The target of no failed call at 250,000 is not met.**

| Machines | Fault | Cores of the generator; kept waiting by the host | Calls that failed, nearly all writes at their deadline of 5 s |
|---|---|---|---|
| 250,000 | None yet: the steady load was not held | 11.9; 1.6 | 33,289 |
| 125,000 | A dark zone | 9.5; 12.1 | 390,380 of 1,461,998, from the fault on |
| 250,000, with one watcher | A killed leader | 12.5; 8.4 | 280,878 of 454,541, most of them before the fault |

The servers had cores to spare, and writes stayed late for tens of seconds. That looks like an overload which feeds itself: the client then sent each write that was refused for overload again, up to twelve times.
It now pauses longer, and only one call in ten may be sent again for that reason. **That has not been run at this size,** and refusals were not counted, so the cause is a guess.
With 50 clients at a light load, a killed leader failed none of 2,690 calls, and the slowest took 99 ms.

[Later runs](../development/a-fleet-on-our-own-client.md) use a lean copy of the client, which fits beside the servers.

## What a second model's tests found

Within half an hour of the first landing, on real processes. A fifth finding is in [the entry on IDs](../writes/request-ids.md).

| Fault | Fix |
|---|---|
| Pointed at etcd, as before a migration, a watch that was catching up lost 2,501 of 3,502 events. It went by headers, and etcd's are ahead of the events | Only events and notifications count |
| A mirror whose file came from another cluster, with a higher revision, passed `WaitFor` with an old value | `WaitFor` and `Age` compare the cluster too |
| A registration with a JWT in its context renewed with none, and lost its lease in silence | `Config.Token`. A token in the context is refused, and refusals that outlast the TTL end the registration |
| A discovered address passed to a replica of another cluster, which then acknowledged the client's writes | The health check names the cluster, and a discovered endpoint must show the one that named it |

## A renewal that is never answered

A test of `Register` hung once on a starved machine, and its cause was not found. But reading showed one way to hang: a replica that answers pings and not a keep-alive. The registration then never learnt that its lease had ended.
A renewal now waits one TTL, and then opens a new stream. That does not count as a refusal, since an outage looks the same. `TestARegistrationLearnsOfItsLossThoughARenewalIsNeverAnswered` failed before.

A shorter wait could save the lease, and was not chosen: in a cluster that answers slowly, no answer would ever be heard, and every holder would send more just then. After a whole TTL, the answer is of no use anyway.
