# A fleet on our own client

**Status:** current.

## The problem

Package `client` promises that no failure fails a call, and is meant to carry the direct fleet to 400,000 machines. Neither had been measured at size.
The one try, with 125,000 machines, failed 27% of its calls in a dark zone, and its load generator was saturated.

| Option | Verdict |
|---|---|
| Make the package cheaper | In a worker's profile, its own code was 9% of the time, and most of the rest grpc-go's. A call with its five events cost the worker about 110 µs. The Kubernetes fleet makes 65,000 a second, and the direct fleet has 90,000 connections. No saving in the package makes either fit on 8 cores |
| **A lean copy of it on the generator's loop, and the package itself for a share of the connections** | Chosen: `--client lean-swapline` |

A copy can drift from its original. So both take their times, budgets and judgements of errors from `clientwire/rules`, and two tests compare them.
One takes both through a swallowed write, refusals, a slow read and a dark connection, and compares what the replicas hear. It found at once that the copy trusted a spare after a hedged read, which the package does not.
The other compares the requests of the fleet's mirrors with those of `Follow` and `Register`.

The copy leaves out discovery and zones. Its deadline header is always 5 s, and it closes a connection that it leaves, where the package first resets each call.
The real clients in a run are the package's `Conn`, under the fleet's own mirrors, so that their answers get the same checks.

## What `direct-cached` plays

95% of the reads come from the agent's copy, and the rest are linearizable. Each of an agent's two mirrors has a stream of its own, asks for progress every 13.5 s, and makes a linearizable read every 30 s. Each lease has a stream too.

- **The swap is another one than for etcd's clients.** Nobody steers requests away from the victim. Its sixth of the clients notice the silence and dial elsewhere, all within about 3 s, and no call of theirs may fail. On its return it has few clients, and no crowd lists again.
- It needs a read replica, since the other voters could not open files for the victim's clients.
- While a replica is away, one call can be several attempts. The gate on one attempt's wait then goes by the bystander alone. Before, it went by the agent's nominal home, which such a client ignores.

## What the fleet showed of the client

| Finding | Change | By itself |
|---|---|---|
| A crowd's handshakes queue for longer than 150 ms, so each client dialled a second and a third replica, which lengthened the queue | The second dial comes after 400 ms. A call still leaves a dark zone within 1 s | 1,800 clients of a frozen replica, on three cores, one run each: 3,172 dials became 2,087, and the slowest write 3.7 s became 1.5 |
| The budget for hedges is each client's own, so it does not bind a fleet of quiet ones. When a disk held all writes for over 1 s, the proxied fleet's 900 copies made 1,097 dials | A write's hedge that needs a dial waits from 0.5 to 2 s, drawn for each write | 1,800 clients and a stall of 1 s, two runs each: 184 and 212 dials became 38 and 43. It costs a quiet client up to 1.5 s more at a replica that answers probes and is cut off |
| On separate machines, five voters held 18,000 of their 18,976 connections each, on a network that was short of packets. Hedges' dials filled the rest, and 9,000 clients then made 560,000 dials in 130 s. The fleet never recovered, and lost leases. With seven replicas it failed no call | Any call's success had reset the back-off of dials, and each round tried every replica. Now only a new connection resets it, a connected client stops a round after two refusals and then hedges nothing for 30 s, and an unused spare closes after 10 s | One client of full replicas, on a virtual clock: 5,695 dials in a minute became 30 |
| Reads' hedges are the likely start of that | They wait up to 1.5 s longer too. A client that probes often, as the proxy does, is one of few and does not | 100 clients and a stall of 400 ms: all dialled, and now about a tenth do. A quiet client's read at a slow replica can take 1.75 s, and at a silent one 0.7 s, where both took 0.25 |
| A hedge read the reply's type while the first copy was filling the reply in | It takes the type beforehand | Found by the race detector, on starved cores |

## What it showed of the benchmark

The first small run cancelled 38 quiet watches although it claimed a minute of history. The replayed history's floor was counted back from the start of the traffic, which comes after a put for each lease.
So **in the direct and proxied fleets, the first compaction had always dropped the whole replayed minute.** Earlier figures for those two have 10 to 30 s of history, and one heavy compaction in the steady stretch.

## Measured

No answer was wrong, no lease was lost and no watch listed again in any of these. They are single runs, on a machine that others were using, with 8 cores of load.

| Fleet | Fault | Calls that failed | Slowest call | Other gates |
|---|---|---|---|---|
| `direct-cached`, 400,000, before the changes above | Swap | 1,544 of 2,253,451 | 7.6 s | All passed |
| `proxied`, 250,000, a tenth real, with only the first change | Dark zone | 0 of 7,677,354 | 1.9 s | Read p99 of 68 ms, with the generator at 6.9 cores |
| The same | Killed leader | 0 | 0.55 s | Read p99 of 80 ms, with the generator at 7.0 cores |

The 1,544 waited for the generator. A dial costs it about 1.2 ms, it had a third of its time to spare, and 15,000 dials queued for up to 3.9 s. It now makes their keys beforehand, as for a surge.

### On a quiet machine

333452ff played `direct-cached` under real conditions, with seeds 9201 to 9206, on 32 virtual cores that ran nothing else. Each row is one run, in the order of the seeds. No answer was wrong, no lease was lost and no watch listed again.

| Machines | Fault | Cores of load; of servers | Verdict | Calls that failed | Slowest call | Read p99, ms | Servers' cores busy |
|---|---|---|---|---|---|---|---|
| 400,000 | Swap | 10; 22 | **Not held.** The host took 2.4 cores | 189,842 of 5,143,485 | 8.5 s | 35 > 5,110 | 12.3 > 16.9 |
| 250,000 | Dark zone | 10; 22 | Held | 0 of 2,375,404 | 1.7 s | 15 | 11.0 > 11.3 |
| 500,000 | Swap | 10; 22 | Not held: those calls, and one read of 582 ms | 62 of 3,055,232 | 5.5 s | 33 > 44 | 14.5 > 14.7 |
| 250,000 | Killed leader | 10; 22 | Not held: 3.7% of the reads and 1.8% of the writes were late afterwards | 0 of 732,151 | 2.2 s | 13 > 541 | 10.8 > 14.5 |
| 250,000 | Rolling restart | 10; 22 | Broke off at the third replica's drain | No verdict | | 13 > 19 | 10.8 > 15.0 |
| 400,000 | Swap | 8; 24 | **Held** | 0 of 1,954,583 | 2.8 s | 21 > 20 | 12.8 > 13.4 |

So **400,000 was held in one run of two,** and 500,000 on half of the cores is out of reach: it keeps 14.5 busy.

## What stands in the way

- **A fleet that is slowed for some seconds may stay slow.** In the first run, nearly all writes were late from 38 s on, 17 s after the return, and the replica took 49 s to catch up. The generator rose from about 6 cores to 8.5, which suggests dials again. That run's counts were not kept, so the cause is not known.
  The spread only delays a hedge's dial, and a stall of over 2 s still makes every client dial. A replica could tell its clients that the whole cluster is slow.
  It [happened again on separate machines](../../measurements/fleets-on-separate-machines.md#the-storm-of-dials-is-not-gone), where more patience after a false alarm was tried, and was not enough.
- **The crowd's dials.** After the killed leader, 15,383 dials waited up to 1.5 s for the generator, which is what the late reads look like. Real clients would not wait so. The servers' own share of a crowd has not been separated from it.
- **Open files.** Six replicas have room for 114,000 connections. Clients do not go back to a restarted replica soon enough, so by the third drain the others are probably full. `swapline drain` then got an EOF from `/drain`, as a full replica would give. The replica's log was not kept.
  A replica with a limit of 200 files does close the command's connection so. The command now names that cause, and the way out: `prlimit`, which needs no restart. Places kept for operators were not built, since a replica closes a connection before it knows whose it is, and a fleet would take them.
- **The broadcast** is the servers' largest cost: a fifth of a follower's time goes on sending events, one write to a socket for each.
- The Kubernetes fleet has not been played with the lean copy.
