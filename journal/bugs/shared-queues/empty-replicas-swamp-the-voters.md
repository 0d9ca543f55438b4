# Empty read replicas with watchers swamped the voters

**Status:** fixed.

**Found by** a model-run [cold start on 500 machines](../../measurements/the-tree-on-many-machines.md). None of 988 read replicas got its file in 575 s, and 41% of writes failed.
On one machine, 60 replicas behind links of 100 Mbit/s show it: none was ready in 25 s.

**Cause.** A replica that waits for a file borrows its watchers' events from a voter. It asked for every event, whatever was watched, so each write crossed the voters' links once for each replica.
It also asked a hundred times a second, even with no watcher, and nothing bounded what a crowd of them asked of one voter.

**Fix.** A request names the watched keys. A lender answers 250 requests a second for each core, and its borrowers take turns.

**Test.** `TestOnlyWatchedKeysAreBorrowed`, `TestACrowdOfBorrowersTakesTurns`, and in the simulator `TestAReadReplicaThatWaitsForAFileBorrowsOnlyWhatIsWatched`.
`watched_test.go` has the ways in which a later watcher could miss an event. Each fails with its guard taken out.

**Cost.** A new watcher of other keys can have up to eight excerpts fetched again. With hundreds of borrowers at one lender, their events take about 100 ms longer. The protocol is as it was: releases 5 and 6 filter by keys already.
