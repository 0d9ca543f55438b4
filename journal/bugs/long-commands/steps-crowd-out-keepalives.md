# On a starved leader, steps took the applier from keep-alives

**Status:** replaced by [keep-alives that write nothing](../../decisions/leases/cheap-keep-alives.md).

**Problem.** One Go client keeps 40,000 leases of 3 s alive at a follower, about 27,000 keep-alives a second, while another deletes a huge prefix.
Alone on four cores, all last. Beside other work, one run lost 15,492.

**Reproducing it.** Three voters and the client share four cores with busy loops that start with the deletion, and run for 14 to 60 s. The client counts
answers with a TTL of 0 and ends of its stream. A probe on another connection times single keep-alives.

**Cause.** In no run did the stream end or get a TTL of 0: the client gave up, and the server expired the leases afterwards. The probe took at most 370 ms
in the losing runs, so nothing counted as late. The rest of the wait was in the stream, which is not read past 4,096 unanswered keep-alives.

The applier was the limit. A keep-alive costs it about 6 µs with its timer, so this load needs a sixth of a core, which is about all that one thread gets beside 20 loops.
Beside 8 loops, steps had 0.60 s of the leader's applier's 1.53 s, and keep-alives 0.80 s. The rest between steps is 10 ms at most, however long they take.
The third release (`9055fe2`) answered from a forecast meanwhile, which wrote nothing and did not need the applier.

**Tries.** Leases lost, one figure for each run. The runs vary widely. With 24 loops, "before" and "chosen" alternated.

| Build | 8 loops, 3 million keys | 16 loops, 0.7 to 1 million | 20 loops, 500,000 | 24 loops, 500,000 |
|---|---|---|---|---|
| Third release | 0 | 0 | | 0 |
| Before (`826e61d`) | 0 | 9,683 | 0 | 29,808, 653, 11,242 |
| 32,768 unanswered on a stream | | 1,106 | | |
| That, and steps yield | | 0 | 12,924 | |
| Steps yield (chosen) | | | | 5,755, 0, 0 |
| The same with later changes to the overlay and the renewer (`680d399`), run afterwards | | | | 0, 3,078, 207 |

The first guess was the stream's bound, since 4,096 in each commit of 200 ms is less than the load. But a wider stream gives the applier no more time.
It moved the queue into the log, where the probe waited 1.1 s. It probably adds work too: Go's client asks again every 500 ms unless its stream is full.

**Fix.** After a round of steps, the leader waits while the keep-alives in its log are more work than a step, about 2,000 of them. It waits for 250 ms at most, so a job
still ends. `TestStepsYieldToQueuingKeepAlivesButGoOn` saw 135 rounds without that, where it expects 10.

**Cost.** By reckoning, a job beside a queue of keep-alives that never clears deletes under 8,000 keys a second, and writes wait for it. Distance can keep that many in the log too.
A job was slow on busy cores already: 3 million keys beside 8 loops took 60 s, against the third release's 19 s.

**What remains needs no job.** The guess was that steps still took too much. Controls with a sleep in place of the deletion refuted it.
The machine was busier than for the runs above, so compare only within this table. It counts the leases that the client gave up, one figure for each run.

| Build | 24 loops | The leader alone is paused for 55 ms in each 60 |
|---|---|---|
| `2a77805`, 500,000 keys deleted | 22,113, 33,835, 8,043, 2,498, 19,772 | 16,734 |
| `2a77805`, no deletion | 2,647, 20,390, 7,718, 21,111, 11,476, 4,096, 26, 19,157 | 24,417, 21,747, 19,675, 20,857 |
| Third release, 500,000 keys deleted | 2,521, 895, 0, 5,226, 8,586 | 7,198 |
| Third release, no deletion | 0, 0, 1,401, 0 | 15,367, 15,308, 24,255, 19,283 |

So the limit is the capacity for keep-alives, and no change to how steps yield can end the loss. The third release has such a limit too, and its one clean run misled.
But beside busy loops it does clearly better: with no deletion it lost leases in one run of four, against eight of eight. The last three of those eight alternated with its four.
After its deletions, at most 168 of the leases that were given up had expired when the run ended. In `2a77805` nearly all had.

**Closed** by [cheaper keep-alives](../../decisions/leases/cheap-keep-alives.md), which also made the yielding needless. It is gone, with its test.

`TestManyShortLeasesOutlastAJobOnAStarvedLeader` pauses the leader, since busy loops would starve other tests.
A leader that ran for a sixth of the time lost nothing in one run, so it gets a twelfth.

**The capacity still has an end.** With three copies of that test on four cores of a busy machine, 10 of 12 runs lost leases, and so did 1 of 3 with no deletion.
The leader's applier got about 0.8 s in 13 s. Keep-alives took 0.6 s of that, and steps 0.2 s.
Resting for eight times a slow round's delay, while keep-alives queue, still lost leases in 4 of 6 runs, so it was not kept.
Left to try: Go's client asks again every 500 ms for each lease that has no answer, and the leader applies every repeat.
`TestManyShortLeasesOutlastALeaderThatHardlyRuns` shows the limit, and is expected to fail.

**Why repeats tip it.** In a profile of that load with no starving, the leader's applier took 4.5% of a core, and the test leaves it 8.3%. Once answers are 500 ms late, the repeats more than double the load.
So the margin is the processor's speed: 24 of 24 runs passed on a quiet machine, for f7ed10af and c54a7f96 alike, and 1 of 6 on four free cores of an overloaded one.

Weighed, and not built:

- Answer a repeat from the renewal that is under way. That may have applied before the repeat was sent, which breaks lease-1.
- Hold repeats for one later round. Answers keep their order, so the fresh keep-alives behind them would wait two rounds.
- Bound the keep-alives under way, and merge the duplicates that wait. It may double the margin, but the bound must not bind on slow disks, nor let one lost batch hold up the rest. That was [built later](../shared-queues/repeats-tip-a-slow-leader.md), at the leader.
