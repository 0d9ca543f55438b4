# A review of the swap and of placement

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A model that wrote none of the code read [the difference](../decisions/swap/sending-the-difference.md), [overtaking and the hold](../decisions/swap/a-swap-that-ends.md), and [zones, draining, discovery and balance](../decisions/topologies/placement.md).
It found no lost write and no wrong answer. It found three faults, each with a test that failed first.

| Fault | Cause | Fix |
|---|---|---|
| Over TLS, a drained replica gave curl no `/livez`, `/metrics` or `/drain` | The handshake chose HTTP/2, which a drained replica closes. Any client that offers both versions met that | It prefers HTTP/1 once drained |
| A new read replica answered nothing for up to a minute while its zone's donor was busy. Without zones it passes requests on | The wait was a loop of its own beside `attach`. It also kept an earlier search's stand-in, and skipped the check for missed disputes | The search at home is one round of `attach` |
| A voter with a full disk could keep a second from swapping | Its hold never ends, and may take the room that the second needs for a file. This was found by reading, and the test is of the hold alone | A voter that is fetching holds no log for other voters |

For the last, every hold could instead leave room for a file. But on a disk of twice the file that would bring back the swap that never ends.

## Why reuse cannot be wrong

The digest of each extent is the donor's, so a fork, a restore, damage or a sweep in mid-transfer can only cause a detour. The old file is pinned anew for each outline, and the history is compared on the finished file as before.

## What was run

| Run | Result |
|---|---|
| New: a difference under load, with links reset or silent, the donor killed or paused, the receiver killed, and both defragmenting. Two of the eight cases are of a read replica | Passed |
| New: a file from the third release, one to it, and then a difference on its records | Passed |
| 35 tests of forks, rollbacks, disputes, damage, disks and upgrades, once with the difference in place of whole files | Passed |
| Six torture runs of 40 s, with two slow appliers and overtaking after five entries. Two had the race detector | Every promise held, through 344 installs, most of them unasked. No detour. The one data race was in the lease renewer |
| Sixteen new seeds of the simulator | Passed |
| `swapline drain` by hand, with client certificates: an inner read replica, the leader, and a second voter | The first fault above |

Overtaking on a full disk, and balance with thousands of streams, were read and not run.
In one of five runs, on two cores, the case in which both defragment took 58 s and not 10 to 15. There [the defragmentation waited for the swap](features-together.md#two-old-suspicions-of-the-swap), and not the reverse.
