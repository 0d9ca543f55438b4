# The first seconds after a power cut

**Status:** current.

## The problem

After `--fault power-cut` at 250,000 direct machines, reads waited seconds. A [bystander](../../measurements/whose-delay.md) waited 1.7 s, so it was not only the load generator.
While there is no leader, each read is refused after 220 ms and comes again. Every second without one adds 100,000 reads, and so up to 450,000 attempts a second. So the cure is to serve sooner.

## What was found

| Cause | Evidence | Change |
|---|---|---|
| A starting voter stood three times, and then waited for raft's timer | Four voters were linked for 1.55 s before they had a leader | It stands in turn for two election timeouts (448696d) |
| A split vote after a start was retried only in a cluster's first three terms | With that change, one run still applied nothing for 3 s. The cause was found by reading | Terms count from the start (8a790a9) |
| A voter took itself for partitioned while it waited for an absent one, or for its leader's replay | Its log. It ended every keep-alive stream | It allows both their time (448696d) |
| Cold replicas passed every read to each other | 19% of a profile | Members report a cold file. Reads stay if all are cold, and try memory first if the disk is quick (6deb157) |
| Reading the file, and applying, rested for the reads that waited for them | 300 MB took 2.4 s, and reads were late until then. One voter caught up after 4.1 s | Neither gives way, given three processors (6deb157) |
| Merging huge pages | 6.5% of that profile | It stops while requests queue (6deb157) |
| The generator replaced a connection whose keep-alive stream had ended, which clientv3 does not | Replicas reached their limit on connections | It opens a new stream (c3a1803) |

## Measured

One run each, with the replicas on 24 cores and the load on 8. The changes were not timed one by one. Other work took 2 to 8 of the replicas' cores in the runs marked *, so these show little more than a direction.

| Fleet | Build | Serving after | Longest read | The bystander's | The generator's greatest lag | Connections made |
|---|---|---|---|---|---|---|
| Direct | 13b7b75 * | 3.9 s | 4.3 s | 1.67 s | 2.5 s | 118,515 |
| Direct | Cold reads stay, and the file is read at once | 2.4 s | 3.1 s | 854 ms | 2.6 s | 105,296 |
| Direct | 6deb157 * | 3.7 s | 3.9 s | 1.03 s | 3.3 s | |
| Direct | 8a790a9 | 2.1 s | 2.1 s | 765 ms | 1.35 s | 90,000 |
| Proxied | The same, with paced arrivals | 1.1 s | 987 ms | 417 ms | 94 ms | 1,000 |

**The 500 ms are still missed.** The direct fleet's replicas have full processors for some seconds, with 13% in the collector and up to 20,000 goroutines each, mostly waiting keep-alives and checks of new watches.
In the proxied fleet the bystander keeps the limit, and the generator is not late. At a third of the size, its longest read took 551 to 872 ms. The slow ones are probably lists, which may queue for 1 s.

## Not kept

The generator held back its dials while its retries were late. Its lag fell to 0.5 to 1.1 s, but few clients then carried all the traffic, and the fleet had not recovered after 9 and 13 s. It was not landed.

Some small lists took a second round, because the replica had shown a later state while they queued. Answering them from the file at once made the longest read 665, 565 and 740 ms, against 568, 551 and 565 in turn. It was not landed either.

## A later look

With other work on some of its cores, the proxied fleet's longest read took 1.14 s, and the bystander's 795 ms. So reads of one key can miss the limit there too.
In a trace at a third of the size, the replicas used 5.0 to 5.6 of their 6 cores for over a second. The poller waited for its shares or for a processor through 250 ms of that, as the first connections brought all that the outage had put off.

Lists were then given a third of a processor from the start of a burst, without rests. Three voters had six cores and 90,000 machines, in three alternating pairs. The second build also had a few unrelated commits.

| | A read's p99, ms | Longest, ms | Serving after, s |
|---|---|---|---|
| As it is | 983, 737, 1,020 | 1,190, 899, 1,180 | 0.72, 0.59, 0.41 |
| With that share | 885, 705, 557 | 1,040, 975, 852 | 1.27, 0.78, 1.06 |

It stayed far over the limit and served later, so it was not landed. The full-size run above had it too.
Refusing lists sooner was not tried: their refusal is `too many requests`, which Go's client does not retry, so a late answer would become a failure.
