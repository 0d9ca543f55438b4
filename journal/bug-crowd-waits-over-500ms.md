# A crowd's reads wait over 500 ms in a swap

**Found by** the benchmark's `crowd` scene. **It is open, and no fix has been tried yet.** These runs only ask whose wait it is.

A quiet 32-core virtual machine ran `swapline bench --scene crowd --data 2GB --steady 8s`, with no wrong answer. Beside it, a separate process with a core to itself read one key
from the swapping replica every 10 ms, on a connection of its own. Each cell has three runs. The fixed build is 15da8ab.

| Build | Cores for replicas, and for the load | Longest read in the swap | The generator's longest lag | The separate reader's longest | Reads refused and retried |
|---|---|---|---|---|---|
| 1a11b0e | 23 and 8 | 1,190, 974, 915 ms | 273, 341, 214 ms | 298, 167, 138 ms | 128, 0, 0 |
| Fixed | 23 and 8 | 1,030, 1,040, 953 ms | 63, 373, 389 ms | 266, 175, 187 ms | 0, 0, 0 |
| Fixed | 19 and 12 | 606, 746, 422 ms | 72, 58, 34 ms | 465, 374, 239 ms | 414, 4,255, 0 |
| Fixed | 15 and 16 | 882, 720, 751 ms | 41, 31, 31 ms | 602, 547, 523 ms | 38,463, 10,389, 30,858 |

**With eight cores for the load, most of the wait is the generator's:** the same replica answered another process within 300 ms. **With sixteen, it is the server's.** The crowd then really waits at the replica,
whose cores are full, and the separate reader misses the limit too, in the first five seconds after the replica's return. The host took 36 to 182 s of processor time from each run of the last two rows,
but for the one that passed, from which it took 1.5 s.

In the last row the swap also took 20 to 35 s, all 8,000 of the replica's watchers were cancelled as compacted, and a scan took up to 18 s. One scan failed.

**Leads.** A read's timers start when it is read from its socket, so their 300 ms come on top of its wait there. A burst refuses nothing until two laps of 200 ms have passed. Forwarded reads cost about
half as much again as local ones.

**Tests that are expected to fail.** `TestACrowdOnFullProcessorsWaitsAtMost500ms`, and for the waits that are built in, `TestALargeValueIsAnsweredOrRefusedIn500msWhileMemoryIsShort`. `TestWatchersThatListAgainDoNotDoubleASwapsMemory` has the memory.
