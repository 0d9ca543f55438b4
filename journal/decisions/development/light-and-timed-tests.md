# Light tests share cores, and timed ones run alone

**Status:** current.

**The problem.** `.ci/run` took 1,507 s on 32 cores, and every change waits for it. Its last step gave each of 778 tests on real processes four cores, eight tests at a time.

**What the tests need.** One run of release 5's tests, four to each lane of four cores, on a machine with a load average of about 80:

| Cores that a test used | Tests | Their time, in s | Their processor time, in s |
|---|---|---|---|
| Under 0.3 | 326 | 2,661 | 421 |
| 0.3 to 1 | 368 | 3,854 | 2,286 |
| Over 1 | 83 | 1,465 | 2,034 |

Even so only two tests failed, and both had a cause of their own: [an oracle](../../bugs/faulty-tests/uncommitted-flush-taken-for-a-write.md), and a peak of memory.
The other steps took 920 s of processor time for the plain tests, 4,250 s under the race detector, and 1,090 s for the crash points.

**What changed.**

| Change | Why |
|---|---|
| `.ci/timed-tests` names the tests that keep a lane to themselves, about 160. The other 630 run first, four to a lane | Those average under 0.4 of a core |
| The list came from a search of each test and its helpers for a measured time or memory, from the use of over 0.9 cores, and from [the tests that fail on full cores](../../bugs/faulty-tests/margins-of-tests-on-processes.md) | A name in the list that no test has fails the run, so a renamed test does not turn light unnoticed |
| Every server and old release is built first | A build of an old release took 50 s of processor time inside whichever test came first, beside that test's neighbours |
| The race detector runs beside lint, the release and the crash points | It is bound by a few long packages, and left cores idle |
| A failure is printed with the host's longest pause (`tools/pauses`) | It tells a starved test from a fault. It excuses nothing |
| `tools/style` checks the lines that were added since release 5 | 1,913 older lines are too long, and would drown the new ones |

**Result.** The tests on processes took 510 s, where they took about 900: 172 s for the builds and the light tests, and the rest for the timed ones. [The status](../../status.md) has the whole run's time.

**What failed.** The plain tests first ran on 12 cores beside the race detector. Their packages with real servers then ran one at a time, for 435 s, and the whole run took 1,287 s.
Running more of those at once would have given each cluster half a core, so the plain tests have the whole machine again.

**Not taken.**

- Timed tests beside the other steps would save about 200 s. But four cores of a virtual machine slow down when the others are busy, and a steady run matters more.
- A mark in each test's source would stay with the test. It would have touched 160 tests while most of their files were being reworked.
