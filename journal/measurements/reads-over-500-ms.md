# Reads that took over 500 ms

**Status:** current as a record. These are single runs of the first four releases.

| Measured case | Longest read |
|---|---|
| Five replicas share 16 cores, with 20,000 closed-loop readers on top of the full load | [About 500 ms](../measurements/earlier-figures.md#scenes-and-faults), and at times more |
| A swap on two saturated cores | 0.5 to 0.9 s |
| Separate machines, and one voter loses half of its processor time to its host | [4.6 s](../reviews/promise-check.md) |
| One core of a busy machine, with 8,000 connections and 20,000 such readers (`.ci/overload crowd`) | About 0.75 s, and half of the reads are refused |
| A replica with a third of a core restarts under 1,667 clients | Within the limit if the clients have a second endpoint. Otherwise up to 1 s, in one start of three |
| One-core read replicas, under readers that never pause or [a fleet that leaves no room](fleets-on-separate-machines.md#small-read-replicas) | Over the limit |

A one-core read replica catches up slowly after a start. One slow machine missed it after two of five power cuts, with reads of up to 0.65 s in the first 7 s. [Other machines](../decisions/failover/the-first-seconds.md#one-slow-core-after-a-power-cut) missed it only when most of their core was taken away.

With 250,000 machines on 24 cores, reads wait [1 to 2.4 s](../decisions/failover/after-a-power-cut.md) after a power cut, and directly connected clients up to 0.63 s when a zone goes dark. At five times the steady load, a small cluster's reads waited up to 1.6 s. If 40,000 clients log in at once, reads keep the limit, and new connections wait up to 1.8 s.

Cold starts keep the limit on one machine, with a disk held to 200 reads a second. On separate machines, voters and two-core read replicas keep it after a power cut.
