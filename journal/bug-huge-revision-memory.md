# Each watcher that replays a huge revision holds a copy

**Open.** Found by a model-run test of watches and leases.

**How it shows.** 200 values of 1 MB are deleted in one call, and twelve slow watchers replay that revision with previous values, a second apart.
The replica goes from 260 MB to 2.7 GB, and other clients' puts of 20 kB are refused until the watchers have finished.

**Cause.** A stream with little queued may always begin a revision, and then takes all of it. Each pass over history encodes the revision again, and charges the pool that writes draw on without asking.

**No fix was built.** These were weighed:

| Option | Why not |
|---|---|
| Hold one huge revision at a time | Every other watcher of one would wait for the slowest client |
| Share the chunks between passes | It bounds the copies of one revision, but not watchers at different revisions, nor one revision over the budget |
| Charge the copies outside the pool | Writes would pass, but memory would still have no bound |
| Measure the events, and let each stream read them from a pinned view as its client takes them | It is the likely fix. It must hold through a compaction, a swap and borrowed events, and a mistake there loses or repeats events. There was no time to test that |

**Test.** `TestWatchersThatReplayAHugeRevisionDoNotEachHoldACopy` (watch) is expected to fail: eight watchers hold 64 MiB for a revision of 8 MiB.
