# Keep-alives while appliers, disks or links are slow

**Status:** replaced in part by [jobs](../writes/proposing-steps.md) and [the lease clock](lease-clock.md).

## The problem

A lease that its holder was renewing ended in five ways. Each is now a test in `lab/scenarios`.

| Trouble | Why the lease ended |
|---|---|
| The appliers are busy for longer than the TTL, with authentication on | A keep-alive's rights needed a linearizable read, which waits for the applier. The expiry needed nothing, and got into the log first |
| The same with authentication off, under etcd's Go client | The store kept the lease, but answered only after applying. The client gave up after one TTL and stopped renewing |
| One stream renews 2,000 leases at a lagging replica, with authentication on | Each took a forwarded read, one after another |
| Every sync takes 2.3 s | The stream was ended after a fixed 2 s, unless most voters had clients that were late |
| A read replica's link is full of its clients' writes | Keep-alives queued behind them on one connection, where no voter could see it |

The second and the last were found by writing the tests with the stock client. Earlier tests renewed blindly, on a new stream each
time, and so could not see a holder give up.

## Who checks the rights

| Option | Verdict |
|---|---|
| Keep the read, batch it, and stop the clock while it is late | The smallest change. The store keeps the lease, but the Go client still hears nothing |
| Check on the replica's own view | A lagging replica would renew after a revocation, which an existing test forbids |
| Check there, and have the log refuse if the rights have changed since | Starves while users are being enrolled, and a lagging replica is always refused |
| The leader checks on its view | No tokens in the log. But a leader that is new, or whose applier hangs, cannot decide, so it needs a second path, and a denial needs a third |
| **The entry carries the credentials, as a write's does** | Chosen. A keep-alive enters the log whatever any applier is doing, and is judged at its own index |

None but the last was built. It is a new kind of command, so a cluster at version 1 keeps the read, now 256 at a time. A credential is stored
once in an entry, however many leases it renews. To keep strangers out of the log, a stream is first checked against the local file. One that
fails there, or in the log, gets one linearizable read, which either gives the exact error or vouches for the stream.

Keep-alives now go to the log as they arrive, where a stream used to have one batch in flight: with slow syncs that doubled a second lease's wait.
Followers hand theirs to the leader's renewer, as read replicas do, on a connection that carries nothing else.

## Answering before the applier

A committed keep-alive will be applied, and its timer then starts late, never early. So it can be acknowledged at once, if the answer is
known. After 200 ms the leader reads the committed entries that are still to be applied (`state.Backlog`). Only these can change the answer: a
grant, revocation or expiry of that lease, a put that attaches a key which the holder may not write, and a change that may take a right from its user or from one of that user's roles. A
kind of command that is not listed holds up every keep-alive. A keep-alive that depends on one is left unsettled by itself, so it holds up no other stream. Under ordinary
load none of this runs.

At first any such change held up every keep-alive. With one unrelated user deleted each second during writes of 9 s, Go's client gave up all five of its 3 s leases, and they expired.
The backlog now notes which users and roles are changing.

It works only if the leader proposes no expiry from timers that are out of date, since each would unsettle its lease. Waiting for the applier before
each expiry was the first idea, but the clock would run meanwhile, against keep-alives that cannot reach the log. Instead the timers notice an applier
that has stood on one entry for 200 ms. They then run at a tenth, and expire nothing.

Answering from the leader's memory, as etcd does, would also hide slow syncs. It was not built: the next leader would not know of that renewal, and
would have to restart every TTL.

## The start of an outage

A follower's clock now needs its leader to say that it has a majority. That news takes up to seven heartbeats, which is 3.5 s at a heartbeat of
500 ms, and longer than a short TTL. Giving that time back at once would stall abandoned leases under leaders that change every second. So the clock runs backwards
when an outage is noticed, for at most seven heartbeats, and a short outage gives back only its own length.

The first test of this passed on the old code. Its holder kept retrying, and won the race with the new leader's expiry. The test now renews nothing, and
requires the lease to have what it had before the outage.

## Figures

A lease with 762,000 keys expires while a Go client renews others of 2 s, with authentication on. One run each, on three replicas:

| | Longest put | The client's leases |
|---|---|---|
| 16c61bb | 4.3 s | Lost |
| Now | 5.0 s | Kept |

A keep-alive on a *new* stream still took 5.2 s, probably because Go's client logs in before each stream, and a login waits for the applier.

The cost was measured with `bench run --data 20MB --machines 4000 --reads 6000 --writes 3000 --scans 0 --fault none --steady 15s`, on seven cores
of a busy shared machine, at d31af4a and its parent. Two runs each:

| | Keep-alive median, ms | Write median, ms | CPU a request, µs |
|---|---|---|---|
| Before | 18.9, 18.9 | 8.1, 8.5 | 269, 285 |
| After | 28.7, 26.6 | 9.7, 7.4 | 292, 242 |
| Before, with authentication | 20.5, 19.5 | 8.2, 7.6 | 305, 251 |
| After, with authentication | 27.1, 26.1 | 8.7, 7.6 | 304, 252 |

A keep-alive takes about 8 ms longer, since it is now batched at the leader too. The rest is within the noise.
