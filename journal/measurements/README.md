# Measurements

Runs of whole builds. Each figure is for the build and the machine that its entry names. The current figures are in [the manual](../../docs/performance.md).

| Entry | About | Status |
|---|---|---|
| [where-the-time-goes](where-the-time-goes.md) | Each fleet at 250,000 machines beside its limits: computing, sending, the disk and waiting | current |
| [after-the-fixed-rules](after-the-fixed-rules.md) | The swap of 8 GB, the crowd of readers and the direct fleet, in turns with release 6 | current |
| [sixth-release-figures](sixth-release-figures.md) | Every run behind the manual's figures, beside release 5, the first version, ZooKeeper and etcd | current |
| [fourth-release-figures](fourth-release-figures.md) | Every run of release 4, on a busy host and on quiet ones | current |
| [toward-250000](toward-250000.md) | The three fleets at full size, build by build, and what still gives way | current |
| [fleets-on-separate-machines](fleets-on-separate-machines.md) | The three fleets on five voters in three zones, and on small read replicas | current |
| [the-tree-on-many-machines](the-tree-on-many-machines.md) | The tree on 100 and 500 machines: a cold start that stalls, a swap and the loss of a zone | current |
| [the-cold-start-again](the-cold-start-again.md) | The cold start that stalled, before and after its fixes | current |
| [many-machines](many-machines.md) | The tree and dense hosts on 115 machines: the read curve, crowds, repair and faults | current |
| [a-thousand-machines](a-thousand-machines.md) | 984 machines and 3,215 replicas under faults, and the read curve again | current |
| [fleets-under-tls](fleets-under-tls.md) | What TLS and authentication cost each fleet, a cheaper check for keep-alives, and what helps reconnecting clients | current |
| [whose-delay](whose-delay.md) | Telling the load generator's delay from the servers' in a crowd, and what logins, TLS and overloads cost | current |
| [every-feature-beside-etcd](every-feature-beside-etcd.md) | Sixteen features timed beside etcd | replaced |
| [features-beside-the-third-release](features-beside-the-third-release.md) | The same after jobs and huge pages: two slowdowns mended, and what bounds the rest | current |
| [beside-the-first-release](beside-the-first-release.md) | Every run of the reworked server beside the first release, etcd and ZooKeeper | replaced |
| [earlier-figures](earlier-figures.md) | The figures of the second and third releases, the aged file, and the first fleets | replaced |
| [first-release-figures](first-release-figures.md) | The first release's figures, with separate machines and an hour of load | replaced |
| [baseline](baseline.md) | The final code beside the baseline commit and etcd | replaced |
| [cost-of-the-fixes](cost-of-the-fixes.md) | The full load, beside the second release | replaced |
| [cost-of-the-fixes-since-f7ed10af](cost-of-the-fixes-since-f7ed10af.md) | The full load, beside the fourth release | current |
| [reads-over-500-ms](reads-over-500-ms.md) | The single runs in which reads missed their limit | current |
| [refused-writes-and-cancelled-watches](refused-writes-and-cancelled-watches.md) | What the refusals and cancellations in the runs of failures were | current |
| [handshakes-on-three-cores](handshakes-on-three-cores.md) | Why handshakes use one core of three | current |
| [fleets-under-real-conditions](fleets-under-real-conditions.md) | The fleets under real conditions: every run | current |
| [the-direct-fleet](the-direct-fleet.md) | The direct fleet, under real conditions | current |
| [fleets-at-250000](fleets-at-250000.md) | The three fleets at 250,000 machines, beside release 5 | current |
| [fleets-at-250000-again](fleets-at-250000-again.md) | The same on a later build, with real values and smaller Kubernetes fleets too | current |
| [failures-at-250000](failures-at-250000.md) | Each fleet through a killed leader, a dark zone, restarts, a stalled disk, a power cut, an overload and half an hour of swaps | current |
| [the-whole-crowd](the-whole-crowd.md) | The direct fleet with its whole crowd, and what still makes its reads late | current |
| [where-a-crowds-time-goes](where-a-crowds-time-goes.md) | Where the time goes when the direct fleet returns, and a fixed rule for handshakes that did not win | current |
| [cost-of-the-fixes-to-release-6](cost-of-the-fixes-to-release-6.md) | The proxied fleet at 250,000 on release 6 and after its first fixes | current |
| [large-values-on-a-slow-link](large-values-on-a-slow-link.md) | Large values on a slow link, with little memory | current |
| [the-disk-under-kubernetes](the-disk-under-kubernetes.md) | The bytes and the waits of the Kubernetes fleet's writes at 250,000, on a quick disk and a slow one | current |
