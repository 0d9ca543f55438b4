# The log's hold lapses while its transfer can still go on

Open. Found by a model-run test of the core.

**How it showed.** A voter was paused for 18 s in the middle of a transfer, under writes. It finished that file and installed it,
was still behind the leader's log, and fetched a second. That happened in 3 of 5 runs with a pause of 17 or 18 s. After a pause of 8 s it needed one. No answer was wrong.

**Cause.** Voters hold their logs for 15 s after a peer's last report (`holdLifetime` in `raftnode/peers.go`). A donor waits 30 s for a silent
receiver, and then keeps the file for 10 s and a tenth of the transfer's time. In between, only the donor keeps the entries after that file.

**Fix.** None tried yet. The hold should last as long as the transfer can go on.

**Test.** `TestTransferThatGoesOnAfterALongPauseNeedsOneInstall` (lab/scenarios), expected to fail.
