# Three fleets, and the machines held

**Status:** current.

The next target is 250,000 machines through a swap, in each of three fleets. The benchmark could play none of them. A machine was one connection, one lease and one watch,
the lean client never grew its windows, and at six times the Tidewater rates the generator fell seconds behind.
[Benchmarking](../../../internal/lab/bench/README.md#the-three-fleets) defines the fleets, and [performance](../../../docs/performance.md#the-three-fleets) has the results.

## One engine

A second generator would have needed its own checks, and its own tests of them. Instead, connections, leases and groups of keys are now counted apart, and a fleet is a scene: a line of flags.
The three kinds of watch (own keys, one key, the broadcast) became one, which lists a span and follows it. One paged list serves that, prefix reads, API servers' lists and the closing checks.
A watcher may follow keys that another worker writes, so fan-out does not depend on the number of workers. Twelve more lies, told by a tampering proxy, test the new checks.

A ramp makes a fresh run for each size. Raising the rate within one run would be quicker, but each step would inherit the last one's file and backlog.

## What gives way first

| Fleet | Gate | What is known |
|---|---|---|
| Kubernetes | Watch delay after the return | One of the five watchers of everything is on the paused replica. Up to 36,000 machines it is current 1.1-1.4 s after the return. From 43,000 it is current only when the replica has caught up: 3.5 s there, 7 s at 125,000 and 9 s at 160,000 |
| Proxied | The same | The victim's 100,000 watchers take 1.3-2.1 s to become current. The replicas use 18-20 of 24 cores, and the read p99 is 39 ms at 119,000, so reads are next |
| Direct | Read p99 after the return | It comes while a third of the clients list again, with 14 cores busy on average. Each broadcast also delays some reads by 100-150 ms in the steady state |

The step in the Kubernetes fleet suggests that borrowed events stop helping once the missed ones outgrow some limit, at about 45,000 writes. That was a guess, and [a wrong one](../watches/the-return.md#why-borrowing-stopped).

## Why the figures are below the earlier ones

A separate generator had found 125,000, 105,000 and 88,000 machines for 9055fe2. Its code was not at hand, so only this side of the difference was measured.

- **Kubernetes and proxied: one gate.** At 125,000 and 105,000 machines, 9055fe2 passes every gate here but the watch delay after the return. So it does with 160,000 Kubernetes machines.
  Here a watcher stays on a frozen replica, as clientv3's does until its keep-alive ends, and has 6 to 8 s of events to make up. The window ends 5 s after the catch-up, so nothing dilutes the late ones.
  A generator that moves those watchers, or has a shorter outage, would not see this.
- **Direct: the same gate, sooner.** The size of a list and the rate of broadcasts were open. This fleet has 11 KB for each client, and a broadcast every 8 s at 64,000 machines.
  Whether one falls into the reconnections moves the p99, so verdicts near the limit vary.

## The generator

No server holds 500,000 machines yet. So eight workers, on a core each, played an eighth of that load each against eight separate one-replica stores:

```sh
./swapline bench --scene proxied --size 0.125 --machines 62500 --replicas 1 --fault none --lapse 0 --steady 7s \
    --workers 1 --load-cpus 24 --server-cpus 0-2     # and seven more beside it
```

Lateness is the lag and the lap together, at p99. Rows marked "busy" are single runs on a shared machine.

| Change | Before | After |
|---|---|---|
| Events and ranges decoded in place (the library took a third of the time), headers looked up once a call, output buffers shared. Busy | Proxied: 1.2 s | 50 ms |
| Turns bounded by time and not by sockets, with huge pages | Proxied: 45-55 ms. Direct: 180-320 ms | 26-34 ms; 87-90 ms |
| A quarter as many collections, on a heap touched beforehand. Each had taken 75 ms of a core | Direct: 87-90 ms | 49-142 ms: no clear gain |
| Connecting on the loop, with no goroutine. Busy | A third reconnect in 1 s: 369 ms | 387 ms: no gain shown |
| Those reconnections spread over 3 s. Busy | 387 ms | 27 ms, and 3 ms on the quiet machine |
| Fixed windows, with no bandwidth probes. In 248bf38, since removed | 2.8 cores | 2.8 cores. Swapline already holds the probes' answers back |

In the end, for seven of the eight workers:

| At 500,000 machines | Share of its core | Sent late, p99 | Replies unread, p99 |
|---|---|---|---|
| Kubernetes | 0.5 | 1.2 ms | 1.1 ms |
| Proxied | 0.9 | 2.2-3.3 ms | 24-50 ms |
| Direct | 0.9 | 8-31 ms | 41-111 ms |

So they offer each load, but only the Kubernetes fleet's reads can be judged against 50 ms at that size. Half of a direct worker's time is system calls, at 11 µs a send.
Some of the lap comes from those small stores, which answer in bursts. How much is not known.

The eighth worker, on processor 31, fell 3 to 5 s behind in the last two. On a machine of the same kind that processor takes all of the disk's interrupts, which is the likely cause.

With TLS, 10,000 handshakes a second put the generator 6 s behind, at only 50,000 direct machines. That verdict says nothing of the server. It needs more cores, or a longer `--relist-over`.

## Mistakes

- The first reconnecting crowd closed connections with writes in flight, and those counted as the servers' refusals. A client now lets its calls finish.
- The first direct runs had a read p99 of 600 ms in the swap. About half of it was the generator's own, which is why its lateness is in every run's last line.
- One ramp failed at 22,000 to 60,000 machines, mostly before the fault. The host had kept six processors waiting, on average. The report now says so.
- Reserving 2 GB for huge pages is free, except under the race detector, where each worker took all of it. The reservation now follows the size of the run.
