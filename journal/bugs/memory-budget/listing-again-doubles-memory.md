# A swapping replica's memory doubled when its watchers listed again

**Status:** fixed.

**Found by** the benchmark's scene `forgotten`, in a model-run check of the promises.

**How it showed.** Thousands of watchers are cancelled as compacted at once, and each lists its keys. The replica went from 296 to 627 MB.

**Cause.** Each list took a buffer of up to 256 KiB before it waited for its round and its helper, for a reply of about 10 KB. All of them then woke together.

**Fix.** A list is still charged first, but has a buffer only while a piece is read, and a short piece moves to one of its own size.
While the file lags, 64 lists and 64 checks of new watches are on their way at a time.

These runs had three cores for five replicas and their load. The full size was not run again.

| Build | Watchers | The replica, MB | Longest read in the swap, ms |
|---|---|---|---|
| Before | 2,000 | 93 → 169, 88 → 171, 84 → 154, 86 → 149 | 472, 463, 437, 352 |
| Buffers only, five of its runs | 2,000 | 83 → 127, 86 → 121, 88 → 131, 85 → 131, 91 → 124 | 453, 552, 444, 382, 572 |
| **Buffers and turns** | 2,000 | 84 → 126, 90 → 140, 83 → 132 | 174, 211, 120 |
| Before | 4,000 | 109 → 174 | 351 |
| With a wait of 400 ms at most for a turn | 4,000 | 118 → 180 | 383 |
| **Buffers and turns** | 4,000 | 111 → 148 | 134 |

Mending the buffers alone made reads wait longer: six of its nine runs failed a gate. With a short wait, the rest of the crowd still comes all at once.

**Cost.** A list or a new watch can wait up to 3 s for a turn, on a lagging replica with over 64 at once. The longest scan in the swap took 401 to 601 ms with 2,000 watchers,
against about 120 ms before the swap, so it comes close to the 500 ms that a swap may add. Memory still grows by a third to three fifths.

**Tests.** `TestListsThatWaitForARoundHoldNoBuffers` (serve/read) fails without the fix, and `TestListsTakeTurnsWhileTheFileLags` holds the turns.
`TestWatchersThatListAgainDoNotDoubleASwapsMemory` (lab/bench) runs the scene, which at its size fell just short of doubling before.

**It stayed open on full processors.** A model-run test of the fix found that [slow lists kept their turns](../shared-queues/slow-lists-hold-every-turn.md), and ran the test's scene with both builds.

| Cores | A turn lasts | The replica, MB |
|---|---|---|
| 4 | Until the first piece | 77 → 123, 91 → 135, 100 → 149 |
| 4 | 25 ms at most | 81 → 123, 97 → 136, 95 → 142; with `GOMAXPROCS=32`, 112 → 158, 112 → 148 |
| 2 | Until the first piece | 87 → 118, 77 → 137 |
| 2 | 25 ms at most | 76 → 128, **79 → 157**, 82 → 121, 75 → 142 |

On two cores the peak comes within 1% of double, so the test could fail by chance. It was marked as a known issue again. Every run on two cores also failed the scans' gate.

**The rest was the collector's pacer.** A heap profile at the peak had 62 MB live, against 38 MB before the swap. But the swap allocates about 100 MB a second, where the steady load made 10.
The pacer took that for a heavy load, and let the heap grow toward 256 MiB. From the start of a transfer until 10 s after its end, the runtime's soft limit is now a tenth over what it held before.
It is never under one and a half times what is live, and 32 MiB. A [heap that is dear to mark](../../decisions/load/dear-heaps.md) is left out: its reserve is a fifth of it.

| The same scene, on two and three cores of a busy machine | The replica, MB |
|---|---|
| 286cadd5, one run | 109 → 145 |
| Before this change | 127 → 171, 151 → 158, 141 → 172, 128 → 145, 127 → 151, 138 → 176 |
| **After** | 133 → 147, 123 → 138, 123 → 135, 132 → 155 |

The steady figures are higher than those above. The start reads the log at several hundred MB a second, and the pacer takes that for a load too. So this scene flatters both builds, and a replica that has long been idle was not measured.
By the rule, one that held 95 MB would come to 125. The scans' gate still fails on two cores, as before. `TestASwapKeepsToTheMemoryThatWasHeld` (server) holds the rule.
