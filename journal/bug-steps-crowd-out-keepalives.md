# On a starved leader, steps took the applier from keep-alives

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

**Open.** Three runs of six still lost leases, where the third release lost none in its one. `TestManyShortLeasesOutlastAJobOnAStarvedLeader` holds this.
Cheaper keep-alives would move the limit, and so might merging those for one lease that wait together. Neither was tried.
