# A peer's pause passed for distance, and a cut just after it cost leases

**Status:** fixed.

**Found by** a model-run test of clients.

**How it showed.** The leader was paused for 1.5 s, and 0.5 s later a read replica was cut off. It kept its holders for up to 4.5 s, not 0.7 s.
In 7 of 10 rounds, 4 to 21 of 72 leases of 4 to 6 s expired, though each holder had a healthy second endpoint. The fourth release did the same.

**Cause.** Since the fix for [longer paths](longer-path-passes-for-a-cut.md), a read replica's limits for a move and a commit went by the latest round trip to any peer.
A ping or handshake that the paused voter answered late counted as 1 s. Nothing replaced it for 6 s, as that voter was not the upstream.

**Fix.** A delay counts once two round trips to a peer have shown it, the second begun after the first had ended. One pause cannot lengthen both.
A lone sample counts only up to 300 ms, and only until any peer gives another: a search has time for just one handshake on a path that has grown that much.

**The same mistake elsewhere.** Every other limit goes by the quickest recent sample, which a pause can set only if it is a peer's first. The next ping mends that.
But a feed read it once, and allowed its upstream 2.7 s of silence for as long as it lasted. It now looks again each second.

**Rejected.** "Two long samples in a row": a peer that resumes answers all its pings at once. "Only the upstream's samples": the search's are needed, and the upstream can pause too.

**Wrong guess.** I took this for the whole cause. With it mended, 2 of about 60 rounds still lost leases, to [old news of late voters](last-beat-excuses-a-cut-for-ever.md). With both fixes, none of 20 did.

**Cost.** A path that grows to over 300 ms is believed one round trip later. A cut straight after a stall of under 300 ms, with no answer between, is still noticed up to 1.2 s late.

**Tests.** `TestLatestRoundTripsTellAPauseFromALongerPath`, `TestLateAnswersOfAPausedPeerGiveACutOffReplicaNoMoreTime` (3.7 s for a move) and
`TestReadReplicaWhoseFirstHandshakeWasLateLeavesASilentUpstreamInTime` (2.67 s) failed without the fix.
