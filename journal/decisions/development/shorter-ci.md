# Running each test once

**Status:** replaced in part, by [light and timed tests](light-and-timed-tests.md).

**The problem.** `.ci/run` took 2,401 s on 32 cores. The untagged scenarios ran four times, once for each step, and the long ones ran four at a time on a machine that was mostly idle.
Two holes went with it. With a changed server, a scenario printed `ok (cached)`. And `-race` reached a scenario's client, but not its servers.

**What changed.**

| Change | Why |
|---|---|
| Every scenario needs a tag | They run real processes in real time, and were most of `go test ./...`. The simulator, the demo and a short torture run stay there |
| `.ci/processes` builds each test binary once, with all tags, and runs only the tests that the tags add | Nothing runs twice, and no list of tests is kept by hand |
| Each such test is a process of its own, on a lane of four cores | A heavy test starves no other. A queue balances the lanes, where fixed shards would not |
| `clustertest.Binary` looks at each source of the server | Go's test cache sees that. The same stamp spares each of 490 processes a `go build` |
| Package `trouble` names the points for faults inside a process | Tests used to edit source text for those. The edits broke twice in 20 minutes while the server was being reworked |

**Result.** 790 s with two tests to a lane, in one run from a fresh clone: lint and release 63 s side by side, the tests 67 s beside the race detector's 306 s, the crash points 112 s, and 486 tests on processes 300 s.
All passed, but `TestRepliesOfAFloodOfWritesAllArrive` fails with about one core, which a heavy neighbour could leave it. So each test has a lane to itself, for about five minutes more.

`go test ./...` takes 171 s on four cores, where it took eight minutes. On two cores without root, and with an empty build cache, it took 459 s.

**What failed.** The crash points first went through the same queue. They are one test with 960 cases, which then had four cores, and had started a quarter of its cases after eight minutes. They have a step of their own.

With the detector in its servers, `TestAuthChangesReachOpenWatchesAndSurviveASwap` failed once in two runs: its watch ended with no error. bcrypt now kept the replica cut off for 14 s, so the watch was moved, and got a progress response.
Go's client drops the last error if such a response lies unread for 250 ms. A pause of 1 s before the read gave the same failure. The test now reads ahead, with the same assertions, and passed with that pause.

**Not done.** CI runs the scenarios without the race detector, since their limits on time and memory do not allow for it. `RACE=true .ci/processes` turns it on.
In CI, whole servers meet the detector in the simulator, the demo, torture and the benchmark's tests. The longest step is now the detector on `state` and `btree`, at about four minutes each.
