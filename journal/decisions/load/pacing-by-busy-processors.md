# Pacing by how busy the processors are

**Status:** current. The pace [now widens from 55% to 70%](fixed-rules-for-the-heap.md).

## The problem

A batch between replicas costs the same wake-ups, packets and syncs however little it holds. So a replica [gathers requests](wake-ups.md), but it did so
for 1 ms at most, and one eager client turned that off for all. Every proxy and API server counts as eager. With the proxied fleet at 250,000 machines each
replica synced its log 553 times a second, and the five kept 17.6 of 24 cores busy before any fault.

A trial at a tenth of the size had shown that a fixed pace of 4 ms takes 1.3 to 1.8 times less CPU. But a fixed pace adds 3 ms to every read of an idle
cluster, and holds a client that waits for each reply to 250 requests a second.

## When to widen

| Signal | Verdict |
|---|---|
| The rate of requests | It cannot tell the cases apart. A replica gets 13,000 a second at the brief's rates, on cores that are a third busy, and 18,000 in the proxied fleet, at three quarters |
| The process's own CPU | Right for a replica alone in its container. Five replicas on 24 shared cores each see 15% |
| Go's own scheduling delays | Not built. They miss the wait for the kernel's processors, and a hypervisor's |
| Each thread's wait in the kernel's run queue | Not built. It is the best measure of a shortage, but takes a file for each thread, and a threshold that had no data behind it |
| **The higher of the process's share and the share of its allowed cores that anybody uses** | Chosen. The pace is 0 at 40% and 4 ms at 65% |

The price of the last: neighbours count even if the replica outranks them. Beside such neighbours, 16,500 requests a second had a median read of 2.5 to 2.7 ms
and a median write of 6.5 to 7.1, where a quiet machine gave 1.6 and 3.2. Only work at a positive `nice` is left out.

## Whom it may slow

Clients that wait for each reply can fill the processors too. Pacing them lowers the share that is busy, so the pace would settle where they get about half of the machine.

| Option | Verdict |
|---|---|
| Spare a connection whose requests follow its replies | A proxy has a reply just behind it at any moment, and a paced poller cannot see when a request arrived |
| Start pacing only at 80% | The fleets run at 55 to 75%, and need the room before a surge comes |
| **Try it** | Chosen. Every 1.6 s the replica does the opposite for 50 ms, and keeps the wide pace unless 15% more requests arrive without it |

That measures the harm itself. Such a load is paced 3% of the time, and a fleet 97%. A lone waiting client among a fleet is still slowed while the processors are short.

The first version let each trial decide. While a host stalled the replicas, over half of the poller's passes in the 3 s after a return were unpaced. It now takes two trials.

Clients that wait were timed on five cores that they shared with three replicas, on a noisy host. The old build ran first and last, and the new one between. The old build's own spread hides any loss below a third.

| Thousands a second | 12 clients | 96 | 768 |
|---|---|---|---|
| Puts: old; new | 3.1, 6.5; 2.7, 4.7 | 20, 28; 22, 20 | 37, 59; 42, 48 |
| Gets: old; new | 8.3, 13.6; 7.5, 10.5 | 33, 53; 33, 40 | 65, 83; 68, 68 |

## Measured

The proxied fleet at 250,000 machines under real conditions, steady, on a quiet machine. One run each. The second build also has [cheaper polls and links](../reads/polls-beside-raft.md)
and a cheaper applier for keep-alives, which are about a quarter of the saving, going by the profiles.

| | Before (1c46f6cb) | After |
|---|---|---|
| Busy cores; µs a request | 17.6; 196 | 13.7; 152 |
| Syncs of the log, a second | 553 | 183 |
| Read p50, p99, ms | 6.7, 34.8 | 7.2, 18.9 |
| Write p50, p99, ms | 14.1, 41.0 | 19.5, 55.3 |

At 375,000 machines it took 17.1 cores, or 127 µs a request.

Neither run was held. From the return on, read p99 was 51 and 60 ms, and the second had a write p99 of 418 ms from stalls of the commit that were not traced.
[A later run](../leases/expiring-in-a-stream.md) found what makes the reads late.

Pacing alone, at 25,000 machines with five replicas on four cores of a busy host, halved the syncs (504 to 261) and saved only 4% (367 to 354 µs). The trial's factor did not
carry over. Full cores batch by themselves, and at full size the fixed cost of batches is a fifth of the whole, not two fifths.
