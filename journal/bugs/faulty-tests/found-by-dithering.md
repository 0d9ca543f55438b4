# Rare failures of the tests on processes, found by dithering

**Status:** fixed, but for what the last section lists.

**Problem.** Every full run failed one to three of the 811 tests on processes, each time different ones. So a test fails about once in 400 runs, and repeating it finds little. All of this work was model-made.

## Finding them

| Way | Result |
|---|---|
| Every light test once, on cores that were three times as full as in CI | No failure in 591 runs. The data was in memory, which hid the slow syncs |
| **Dithering:** the servers sleep at random for up to 150 to 500 ms, in half of the syncs of a directory, in a few syncs of a file, and around lines of the log. Later also in the applier and in dials | Nearly all that follows, at about one failure in 300 runs |
| Stopping a process of the test for up to 120 ms, and `GOMAXPROCS` of 1 or 2 | Nothing that dithering did not also find, and some false alarms from starvation |
| Reading the harness for steps that return before they have taken effect | The pause |

`COPIES=20 DITHER=300ms .ci/processes PATTERN` now does the second, without the sleeps in the log and in dials. A dithered server is too slow for tests that assert a latency, so their failures mean little.

My first sleep in the applier was drawn for each entry. That made a slow applier and not a late one, and a burst of writes was rightly refused.

## The product was at fault

| Symptom | Cause | Now |
|---|---|---|
| `swapline resume` refused, though the replica had just advised it | A mark of a conflict holds in memory at once, and is on the disk two syncs later. The command reads the disk, found no mark, and waited a minute for another kind of request to be taken | The advice is given once the marks are saved |
| Up to 845 of 6,000 puts were refused on slow disks | The pieces of one batch took turns: see [the window](../../decisions/writes/write-window.md#a-burst-on-slow-disks). I had suspected the flood credit, which had no part. `stream is closed` in that log was a put of the set-up whose client had given up | They wait side by side |
| `HashKV` at a follower lacked a write that the follower had acknowledged, or called it a future revision | It hashes the local file, and the leader's reply can pass the applier | It first waits up to 500 ms for the high-water mark |
| A follower refused `Lock` after the cut had been reported, with an error that clients take as final | It read first, to learn of the cut, but a peer answered that read | It waits for its own state to get as far. So does the refusal of `revert` |
| A mirror answered a write before it logged its comparison | The order of two statements | Exchanged |

## The tests took something for granted

| Premise | Why it is false | Now |
|---|---|---|
| A replica that has answered a read has the value | A peer answers for one that lags, or has no file yet. The tests then stopped it, cut it off or changed its file | `expectApplied`, in 12 places. `tamper` always waits |
| A follower has applied a write that it has acknowledged | The leader's reply can pass its applier | The test of a lost write waits |
| A voter that answers has heard from the leader | The same. The leader then refused a removal as unsafe | `start` waits until all have applied the leader's first entries. So does a test that removes a member through a new leader |
| Every voter has taken part in a write | One may still be starting, and a rollback then takes nothing from it | The test of rolled-back volumes waits |
| A paused process is stopped | The kernel hands SIGSTOP to one thread, and the others run until that one gets a processor. On busy cores a paused replica answered in 15 of 20 runs of 50 pauses | `Pause` waits for every thread |
| The leader's disk has an acknowledged write | Two followers are a majority | That test stops a follower first |
| A mirror that has answered a write follows etcd | The answer can come while a gap is still being copied, and a cut is refused then | A read follows the write |
| A moved disk is proven once its voter serves | It is proven a little later | The test waits for that |
| Keys that a job has deleted are in the file | A walk can pass over deleted keys only there. With a slow flush, deleting one more key rightly became a job | The test flushes first |
| A put of 1 MB takes under 2 s | On starved cores, 32 writers that gave up and sent again made no progress for two minutes | `fill` cuts no try short |
| An expired backup lets go at once | That takes a goroutine, which a loop with no real sync outran: half of the runs failed on two busy cores | The test waits for it. None of 240 failed, with the same bound |

Two tests required more than the product promises, and have other assertions now.

- **A wrong read replica among mixed builds** had to stay in dispute. If it has the build of most voters, and they hear each other before the other build, they decide the audit and it takes a new file. audit-6 allows that, and the test now takes either end. It still fails on any wrong answer.
  audit-5 says that a replica of either build "keeps its disk". Here the disk is quarantined, and so kept only in the sense of audit-1. That is now a known issue.
- **A read replica of release 5** had to answer nothing once the version had risen. A voter can still answer for it, rightly, over a connection from before. The test now forbids a stale answer there, and any answer after a restart.

## Sharing the cores

Light tests had run four to a lane of four cores, and the slow ones start first, in neighbouring slots. About 25 of them use over half a core for half a minute or more, so the busiest tests met on the first lanes.
They now share all cores, each with `GOMAXPROCS=4`. The timed tests keep their lanes.

## The runs

All were on a machine that other work kept full, with the data in memory, and on eleven successive builds. Runs that overlapped a benchmark on all cores are left out.

| Runs | Count | Failed |
|---|---|---|
| Light tests, not dithered | 591 | 0 |
| Light tests, dithered | 9,900 | 33 |
| Timed tests, up to five on four cores or at a low priority, mostly dithered by 60 or 80 ms | 804 | 3 |
| The 20 tests that expect a known bug every time, dithered | 200 | 0 |
| New tests, and those that had failed, in copies | 170 | 1, before its fix |

The median test ran 18 times, and the heaviest twice. Dithered light tests failed in 13 of 2,998 runs in the first half hour, 16 of 5,133 in the second, and 4 of 1,769 at the end.
So **each half hour still found a new kind, and more are left.** Dithering makes them far likelier than they are in CI, by a factor that I did not measure. These runs do not show 19 passes in 20.

## What remains

| Test | Failed | Why it is unchanged |
|---|---|---|
| `TestBurstOfSmallPutsOnSlowDisksIsNotRefused` | Once, when the applier slept for up to 300 ms | The window takes a stall in the burst's first commit for the applier's speed. The test now has a lane |
| `TestWatchesAndKeepAlivesAreToldOfADispute` | 2 of 10, dithered | Its restart must take under 3 s, or the replica with no leader sends the watch away. I gave it and two like it a longer election timeout, and took that back, since it loosens their timing |
| `TestOverloadSparesRaftAndKeepAlives`, `TestFleetThatListsOverSlowLinksIsServedInBoundedMemory` | Once each, beside other tests on four cores | They have a lane in CI, and [need it](margins-of-tests-on-processes.md#what-remains) |
| `TestMassExpirySparesLiveLeases`, `TestRollingUpgradeUnderLoad`, `TestTransferResumesAfterItsLinksBreak` | Once each, on six cores that some 30 tests shared | Starvation. In the last, the test's proxies had one thread and answered no handshake in time |
| `TestAMirrorThatIsLockedOutCopiesNoMore`, `TestEverythingMovesFromEtcd36AndBack` | Once each, dithered at a low priority | A read through a mirror is refused after 220 ms, as promised |

One full run after most of these changes passed all 816 in 543 s, where the one before took 563.
The step is no shorter by design. Its timed tests take about 3,300 s on eight lanes, and only sharing those would save much.

## One more, in a full run

`TestEverythingMovesFromEtcd37AndBack` failed once with no dithering: `swapline migrate cut` got `request timed out`. A user had just been deleted on etcd, so the users were being listed again, and the read that checks the caller gave up after its one round of 220 ms.
etcd's clients send such a read again, but the command sends its order once. The check now insists, as a login's does. The failure was not reproduced, and has no test of its own.
Every other method for operators made the same check once, so the door now insists for all of them (`insistOnCheck`). Calls that any user may make are still refused at once, since clients use them to find a sound replica.
