# Where a fleet's reads wait, and what a read costs

**Status:** current.

## The problem

The direct fleet missed its read p99 of 50 ms with half of the cores idle. At 200,000 machines, a8a9fc5 had 68 ms before the swap and 100 ms in it.

## Where the time went

A patched replica logged each round of over 25 ms by its stages, each slow pass of the poller, each collection, and the length of Go's run queue. Three replicas shared six cores, with 22,500 connections and 25,000 reads a second.

| Suspect | Finding |
|---|---|
| Broadcasts | **Every** late read before the swap. A goroutine for each stream made 2,000 to 6,800 runnable. The poller then waited up to 80 ms for a processor, and a poll up to 100 ms |
| The collector | A cycle took 0.14 s of CPU every 2 s. None made a round late by itself |
| The applier | At most 18 ms, and only within a broadcast |
| Reconnecting clients | The queues kept 100 to 300 runnable. They added late reads only where the cores were full |
| The load generator | Its laps for replies had a p99 of 0.4 ms before the swap, and 18 ms in it |

Once events were sent from a few goroutines, the same run with 32,000 reads a second went from 80 to 13 ms before the fault, and from 115 to 31 ms after it. That run's outage was too short to force an install.
What is left is the first 300 ms on the returning replica.

At full size and 250,000 machines, the read p99 after the return was still 72 ms. Two thirds of the late reads came in the half second in which a broadcast met the reconnecting clients.
Serializable reads were as late as the others, so no round was at fault: the steady load took 14 cores, the reconnections about 5, and the broadcast 6 to 12 more.
Its events are due within a second, and were out in 250 ms. So a replica with many requests now gives a crowd's events half of a processor for their first 400 ms (`watch/senders.go`).
The load generator also ran nine workers on its eight cores, and now runs no more than it has cores while their descriptors last.

Three replicas on 12 cores, with 45,000 connections, 50,000 reads a second and a broadcast every second, as a third of the clients reconnect. The load had four cores, and no outage forced an install. One run each:

| Build | Workers | Read p99 before, and after the return | Broadcast p99 after it |
|---|---|---|---|
| Crowds at full speed | 5 | 12, 53 ms | 434 ms |
| The same, while the host kept 3.8 processors waiting | 4 | 22, 76 ms | 418 ms |
| Crowds spread | 4 | 7, 32 ms | 524 ms |

## What was changed

Each figure is for that change by itself, in alternating runs of 4 s on a shared machine.

| Change | Before | After |
|---|---|---|
| A [small list](small-lists.md) is one message, with no context, claim or borrowed buffer. One core, 8,000 lists of three keys a second | 69, 65 µs a request | 63, 60 µs |
| A share of a round looks its keys up together, and each setting once (`backend/glance.go`). So does a helper. One replica on two cores, 2,000 readers on 30 connections, 120,000 keys | 222,000, 225,000 reads/s | 283,000, 243,000 |
| A call's metadata is built only for who asks for it, and not for any lookup in its context. 14,400 connections | 93 MB of heap | 81 MB |
| An idle read replica's outpost waits for its route to change, and no longer looks ten times a second | 0.76, 0.77% of a core | 0.52% |
| An idle replica fits its processors once a second, or when a crowd comes | 0.52% | 0.33% |

## What was tried, and not kept

None of these was landed.

**Waiting for the network.** Go looks for input only when a processor has nothing to run, or else every 10 ms. So bulk work that yields, and fills every processor, should delay each of a read's messages by that much.
On one processor it did: a message waited for ten turns. Deferrable work was therefore made to wait, once a millisecond, for an event of its own through the runtime's poller.
But only half as many such tasks as processors may be in the run queue, which already leaves gaps. Three replicas had two cores each, and a bystander read one key:

| Beside the bystander | As it is: bulk calls a second; read p50, p90 | With the wait |
|---|---|---|
| 192 scans of 20,000 keys | 1,747, 1,754; 1.2, 2.1-2.5 ms | 1,660, 1,580; 1.3, 2.4-2.5 ms |
| 3 such scans | 871, 819; 0.4-0.5, 0.6-1.2 ms | 717, 686; 0.9, 1.8-1.9 ms |
| 192 lists of 490 keys | 45,900, 38,400; 3.4-4.0, 6.1-6.9 ms | 43,000, 38,000; 3.3-3.7, 6.1-7.1 ms |

**Another pace for the poller.** One process changed its pace every 200 ms, for eager clients too. The figures are the mean cores that three replicas used.

| Load | As it is | 0.4 ms | 1 ms | 2.5 ms |
|---|---|---|---|---|
| 47,000 requests a second on 9,000 connections | 3.07 | 3.58 | 3.17 | 2.84 |
| 22,000 on 400 proxies, with their watches | 5.13 | 5.06 | 5.02 | 4.93 |

A pace that widens as the machine fills would save 4 to 7%, and slow every client that waits for its replies. Narrowing it takes 0.3 ms off a read's median, by arithmetic, for a sixth more CPU.
So a median of 1.2 ms and a lower cost a request cannot both come from the pace, and letting polls pace rounds, which narrows it further, was not built.

**A connection's first streams beside it, and not in a map.** `BenchmarkQuietConnections` took 3.7-4.7 µs without and 4.0-4.7 µs with it.

**More event loops.** The poller used a quarter of a core in the direct fleet, and 0.7 of one at 317,000 pipelined reads a second. A long pass is already shared.

## What is left of a request

The direct fleet's profile is flat. Sending to clients is 23%, at 13 µs a call, which on loopback includes the client's side. The poller is 16%, the scheduler 8%, and allocating and collecting 10%.
Accepting and closing are 4% while a third of the clients reconnect.
With TLS and authentication, the cipher, the records and the token add about 9% to the steady state, and handshakes 10% more while clients reconnect.

Three voters on five cores answered 371,000 pipelined reads a second over 500,000 keys, against 321,000 at a8a9fc5, in one pair. That is 12 µs each, and 1,200,000 on nine cores would need 7.5.
On a lone replica with 120,000 keys, half of a read was its lookup and record, and a third the front end, no part of which was over 5%.

At a quarter of its size the `crowd` scene passes every gate, with a longest read of 463 ms. The load generator's own longest lap is 447 ms of that.

After a power cut of three replicas under 22,500 connections, the benchmark's longest read took 1.55 s. The replicas' longest lap was 137 ms, and no stage of a round took over 84 ms.
The load generator, with two cores for all that dialling, sent its requests 1.2 s late. So that run cannot say whether the 500 ms are kept.
