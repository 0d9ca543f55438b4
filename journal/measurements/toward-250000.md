# Toward 250,000 machines: the runs at full size

**Status:** current, for the builds that it names.

Each change's own gain is in its entry: [the applier](../decisions/writes/the-applier.md), [lookups](../decisions/storage/lookups.md), [the flusher](../decisions/storage/parallel-flush.md), [one sync](../decisions/storage/one-sync.md), [the log's files](../decisions/storage/reusing-the-log.md),
[the write path](../decisions/writes/the-write-path.md), [keep-alives](../decisions/leases/cheap-keep-alives.md), [watch groups](../decisions/watches/watch-groups.md), [the return](../decisions/watches/the-return.md), [reads](../decisions/reads/where-reads-wait.md), [the difference](../decisions/swap/sending-the-difference.md) and [huge pages](../decisions/load/huge-pages.md).
Most of those are from a busy machine at a reduced size. This entry has whole builds, with the replicas on 24 cores and the load on 8. No run had a wrong answer.
[Performance](../../docs/performance.md#the-three-fleets) has the latest alternating runs.

## How the wall moved

Single runs. Before bbc1ccc, the generator of some builds sent a shed write again instead of counting it, so their refusals may be understated.

| Build | Kubernetes, 250,000 | Proxied | Direct |
|---|---|---|---|
| a8a9fc5 | The applier is full: steady write p99 934 ms, and no catch-up | 200,000: steady read p99 152 ms | 200,000: steady read p99 68 ms, from broadcasts |
| 6929206: applier, cache, hub, borrowing | Steady gates pass. After the return, writes queue for 3 s | 250,000 held | 250,000: read p99 74 ms after the return |
| d424753: one sync, flusher, difference, huge pages | Writes queue for 1.9 s | 350,000: read p99 139 ms, with the generator 91 ms late | Read p99 72-98 ms after the return |
| 319ffbb: spread broadcasts, the pacer's fix | Held. 350,000: write p99 1.7 s | | |
| eba755f: missed events go before the file | Held in one run of three | One of three | Two of three |

## What gave way at eba755f

**Kubernetes: writes after the return.** The processors are half idle then, the log's syncs fall from about 600 a second to under 300, and the catch-up takes 9 to 19 s where a good run takes 4.
It happens at 200,000 machines too: write p99 was 999, 28 and 590 ms. So it is the shared disk or the kernel's cache, and not the rate. The first run on a fresh machine always had it.
My first guess was the staging pacer's cap of 16 s, and the second was first touches of the machine's memory. Mending the one and warming the other did not end it.
The device takes 2.4 GB/s from `dd` in a burst, but the failing runs stood at 0.6 to 1.0 GB/s. On another machine of the kind, 350,000 machines ran at 1.1 GB/s with a write p99 of 92 ms.
A replica writes each value twice, about 110 MB/s in all. Not tried: packing values once, where they arrive, and letting the log's syncs govern the staging.

**Proxied: events after the return.** 1.01 to 1.06% of events were over 1 s late, against a limit of 1%, at 200,000 and 250,000 machines alike.
In those runs the watchers were current 3.0 to 3.9 s after the return. Before bc27917 made the file give way for up to 2 s, two runs had 0.9 and 1.1 s, and one of them failed on reads instead.
That change was measured only on the Kubernetes fleet, and may be the cause.

**The host.** Where it kept over two processors waiting, no fleet was held.

## Other loads

Single runs, at builds between 530f75e and d6fd1fd.

| Load | Result |
|---|---|
| The Tidewater load | Every gate. Write p50 4.0 ms, read p99 5.0 ms and 8.2 in the swap, catch-up 0.85 s, 0.0021 late-read seconds, 144 µs a request |
| 60,000 writes/s of 1.4 KB | With 1.0 GB/s from the disk: catch-up 26 s, and 14% of writes refused after the return. With 0.73 GB/s it never caught up. On 13 cores of another machine, at 1.6 GB/s: 6.1 s, and none refused |
| 20 million keys, a 14 GB file, three replicas, 40,000 compare-and-swaps/s | One install and every gate, on a fresh machine. But the catch-up took 93 s, and memory rose from 0.94 to 1.4 GB |
| `crowd --data 2GB`, twice | Longest read 5.0 and 1.3 s. The generator's eight cores were full, and it was 3.2 and 0.6 s late |
| Direct, 300,000, on a host that was short of cores | [The generator collapsed](../decisions/development/late-generator.md) |

## Failures at 250,000 machines

Single runs of 9370245, before [some gates were restored](../reviews/review-of-changed-tests.md). No lease was lost, and no write through a survivor ended unknown.

| Failure | Fleet | Result |
|---|---|---|
| Leader killed | Proxied | Writes back in 41 ms |
| Leader silent | Kubernetes | 325 ms |
| Leader's disk hangs in a swap | Kubernetes | 862 ms |
| A zone goes dark | Proxied; Kubernetes | 376; 381 ms. The limits hold after 15 s, and both voters swap |
| Rolling restart with `drain` | Kubernetes | None of 1,690,709 requests failed |
| Power cut | Proxied | Serving in 1.2 s, but a read waited 1.2 s. The direct fleet, at d424753, had reads of 7 s with the generator 8 s late |

## Afterwards

Both walls above were found, and neither was what I had guessed. The syncs waited [behind bulk writes in the device's one queue](../decisions/storage/sharing-the-disk.md). The late events came from [groups of watchers that never merged](../decisions/watches/gathering-late-watchers.md), and not from bc27917.
Each fleet was then held three times of three in runs made beside those changes, which did not alternate with an older build. [The alternating runs of 8898affd](earlier-figures.md#the-three-fleets) held five of nine.
One Kubernetes run had a write p99 of 500 ms and a catch-up of 12.8 s with only one processor kept waiting, which looks like the old wall. For eba755f's table, see the manual at eadf1a9.

### Thirteen minutes, and the failures again

Single runs of 6bd1d81e. The quiet machine allows no run of over 15 minutes, so 30 have not been tried.

The Kubernetes fleet ran on default settings but for a quota of 5 GB, and then swapped. None of 231 million answers was wrong. After two minutes, read p99 stayed at 6 to 10 ms, write p99 at 13 to 20 ms, memory at 485 to 588 MB and the log near 590 MB.
The file crept from 5.4 to 5.6 GB. The swap missed one gate: events were 1.21 s late at p99.

Writes were back 327 and 324 ms after a leader went silent, and 387 ms after a zone went dark, in the Kubernetes and proxied fleets. After a power cut the Kubernetes fleet passed, and reads waited 1.0 s in the proxied and 2.4 s in the direct.
My filter on the output let error lines crowd out the other five results.

### What the last full check found

- A partial replica's watch across its prefixes gave a true previous value at the compaction's own revision, where the voter gave none, in 13 runs of 60. By reading, that is because its upstream keeps the view from before a compaction, on purpose. A second model agreed, but found my new check too loose. It now accepts only the voter's own value from before the compaction.
- The load generator ran a second piece of its backlog in one turn if the first was slow.
- Under the race detector a login takes 3 to 5 s, so a test of quotas with a dozen logins ran out of its minute. Its users now have cheap hashes.
- In the next run, `TestFileIsCleanedAndShrinksWithoutBeingAsked` waited 30 s in vain, under the race detector. It usually takes under 6 s. Of about 185 further tries, some with a slowed sweep, two missed shorter limits of 8 and 14 s while still at work.
  My guess is that the file shrinks once in the middle of the sweep, and what is left is then under the 64 MiB of holes that it takes to shrink again. That is unproven, and the test is unchanged.
