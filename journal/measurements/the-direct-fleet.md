# The direct fleet, under real conditions

**Status:** current.

`swapline bench --scene direct` through a swap, with encrypted values and five voters. Each row is one run on 32 virtual AMD EPYC cores. No answer was wrong, and no lease was lost.
Two figures are the steady one and the one from the return on. The crowd is planned to take 3 s, and "thinned by" is how late the load generator dialled its last client.

[Letting in a fleet](../decisions/load/a-fleet-that-reconnects.md) and [collecting its heap](../decisions/load/dear-heaps.md) have the changes. These builds also have those to pacing, applying and events.

| Build | Machine | Machines | Cores: replicas, load | Read p99, ms | Late reads after the return | New connection p99 | Thinned by | Busy cores | Memory, GB | Held |
|---|---|---|---|---|---|---|---|---|---|---|
| 286cadd5 | Shared | 250,000 | 24, 8 | 94; 250 | 18% | 242 ms | 11 s | 17.3; 18.4 | 1.3; 1.3 | No |
| Near 9017a4cd | Shared | 250,000 | 24, 8 | 18; 24 | 0.06% | 104 ms | 1.1 s | 11.9; 15.0 | 2.9; 3.0 | **Yes** |
| b7313340 | Quiet | 250,000 | 24, 8 | 19; 57 | 1.5% | 3.3 s | 4.3 s | 13.6; 16.1 | 2.7; 3.0 | No |
| 3b49c592 | Quiet | 250,000 | 24, 8 | 21; 57 | 1.5% | 3.4 s | 4.5 s | 13.9; 16.0 | 2.6; 3.1 | No, nor for broadcasts |
| b7313340 | Quiet | 350,000 | 24, 8 | 39; 94 | 6% | 1.4 s | 18 s | 16.7; 18.3 | 3.0; 3.6 | No |
| 3b49c592 | Quiet | 350,000 | 24, 8 | 43; 270 | 18% | Some timed out | 12 s | 17.0; 18.4 | 3.0; 3.9 | No |
| b7313340 | Quiet | 250,000 | 20, 12 | 26; 184 | 8% | 9,193 timed out | | 13.5; 15.6 | 2.6; 3.2 | No |
| 3b49c592 | Quiet | 250,000 | 20, 12 | 24; 65 | 2.4% | 3,089 timed out | | 13.3; 15.4 | 2.7; 3.4 | No |

The quiet machine took 15% more CPU for a request, which is the room that the shared one had left in the crowd.
At 250,000 on 24 cores, under 1% of its reads were late in each of the first three seconds. The late ones came 3 to 7 s after the return.
By then the collections that had been put off could wait no longer, and the transfer stopped giving way. That is inferred from the times and from the memory's growth.

## Collecting before the return

The next build collects early while a voter is away, keeps the transfer back for up to 8 s, and lets the returning replica's reads take longer before it slows its handshakes.
It ran in turn with 229ad0ce, at 250,000 machines on 24 and 8 cores, each pair with one seed. The host took cores from the first four runs.

| Build | Cores that the host kept waiting | Read p99, ms | Late reads after the return | New connections | Thinned by | Memory, GB | Held |
|---|---|---|---|---|---|---|---|
| Before | 5.0 | 225; 221 | 19% | 6,275 timed out | 5.1 s | 2.5; 3.3 | No |
| After | 3.2 | 31; 213 | 21% | 133 timed out | 7.3 s | 2.5; 3.1 | No |
| Before | 3.5 | 180; 172 | 18% | 10,196 timed out | 4.3 s | 2.8; 3.5 | No |
| After | 1.6 | 22; 70 | 3.3% | Within 3.2 s | 4.0 s | 2.9; 3.1 | No |
| Before | Next to none | 19; 52 | 1.2% | 988 timed out | 4.5 s | 2.6; 3.3 | No |
| **After** | Next to none | 20; 34 | 0.05% | **Within 136 ms** | 4.2 s | 2.6; 3.1 | **Yes** |

So 250,000 is held in the one undisturbed run of this build, and **not in three of three.** A host that takes two cores is enough to miss it, since the crowd leaves about that many.
In that run the load generator made the crowd in 7 s, so the replicas met about 4,000 reconnections a second, and not 10,000. The three changes were not timed apart.

The other faults have no verdict. A killed leader and a dark zone each ran once with 10,000 machines, while the host took 7 and 11 cores. Neither was held, even before the fault, and no answer was wrong.
A rolling restart was ended unfinished after 100 s. The `crowd` scene was not run. On one full core under 20,000 readers, the longest read still took 852 ms.
