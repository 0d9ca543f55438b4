# A client and a proxy of our own

**Status:** current.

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

## What a second model's tests found

Within half an hour of the first landing, on real processes. A fifth finding is in [the entry on IDs](../writes/request-ids.md).

| Fault | Fix |
|---|---|
| Pointed at etcd, as before a migration, a watch that was catching up lost 2,501 of 3,502 events. It went by headers, and etcd's are ahead of the events | Only events and notifications count |
| A mirror whose file came from another cluster, with a higher revision, passed `WaitFor` with an old value | `WaitFor` and `Age` compare the cluster too |
| A registration with a JWT in its context renewed with none, and lost its lease in silence | `Config.Token`. A token in the context is refused, and refusals that outlast the TTL end the registration |
| A discovered address passed to a replica of another cluster, which then acknowledged the client's writes | The health check names the cluster, and a discovered endpoint must show the one that named it |
