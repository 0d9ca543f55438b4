# The log's hold lapses while its transfer can still go on

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** A voter was paused for 18 s in the middle of a transfer, under writes. It finished that file and installed it,
was still behind the leader's log, and fetched a second. That happened in 3 of 5 runs with a pause of 17 or 18 s. After a pause of 8 s it needed one. No answer was wrong.

**Cause.** Voters hold their logs for 15 s after a peer's last report (`holdLifetime` in `raftnode/peers.go`). A donor waits 30 s for a silent
receiver, and then keeps the file for 10 s and a tenth of the transfer's time. In between, only the donor keeps the entries after that file.

**Fix.** The hold lasts as long as the transfer could go on. `snapshot.Lifetime` works that out from the donor's own limits and the time for which the peer has needed the log.

**Cost.** If a receiver dies, voters keep their logs for 48 s and a tenth of the transfer's time, where it was 15 s. The limit on a held log's size is unchanged.

**Tests.** `TestTransferThatGoesOnAfterALongPauseNeedsOneInstall` (lab/scenarios) failed in one of two runs without the fix, and passed in all six with it.
`TestLogIsHeldForASilentPeerWhileItsTransferCouldGoOn` (raftnode) checks when the hold ends.

A model-run review of the fix found that an absence counted as time spent on the transfer. A peer that came back after a day, still in need of a file, and then died, would have held the logs for 2.4 hours.
The count now starts again once a hold has lapsed. `TestAnAbsenceDoesNotCountAsTimeSpentOnATransfer` failed without that. It was not tried on real processes.

A second, model-run check read that change, and saw its test fail without it and pass 25 times with it.
