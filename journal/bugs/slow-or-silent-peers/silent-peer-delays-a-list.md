# A silent peer delayed a forwarded list

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md#a-list-at-a-lagging-replica-waits-for-silent-peers).

**Found by** a model-run reading of the documents, which listed it as a caveat.

**How it showed.** With two of a lagging replica's peers paused, a list of one key took 2.1 s.

**Cause.** A list can take any time, so its call had no limit. It ended only when the connection was given up, after a second of silence from each peer.

**Fix.** The call is limited by the peer's silence. While it is out, a peer that sends nothing is pinged every 30 ms. The caller moves on after 120 ms without a byte,
or after 300 ms in a call that has lasted as long (`peer/silence.go`). A peer that is only slow to reply answers the pings. Sorted lists and transactions that only read go the same way.

A peer that was given up is not asked again until it is heard. It then counts as halting for a minute, and if no better one is left to ask, it is waited for as before.

**Options that lost.**

| Option | Why |
|---|---|
| A time limit on the call | A large list on a live peer would never finish |
| Those limits alone | A link that delivers in bursts, or a starved peer, would have every list refused |
| Limits that grow with the slowest recent ping | Pings come back behind the replies that were given up, so each retry added to the queue. A list over bursty links took 7 to 33 s in eight runs |
| Refuse at 450 ms, but keep the reply for the retry | Not built. The retry needs a newer index than the kept reply has, unless nobody writes. So a link that halts for longer would still have every list refused |
| Ask a second peer, and keep waiting for the first | Each call needs its own room for a piece, and a list still waits when all are silent |

**Cost.** When every peer turns slow at once, a list or two are refused, and the replies that were given up still cross the links. Over links of 128 KiB/s that deliver 64 KiB at a time,
the first list of 375 KB took 6.9 s with its retries, in each of eight runs. Its bytes alone take 2.9 s. A halting peer that then goes silent can still delay a list by a second.

**Tests.** `TestASilentPeerDelaysNoForwardedListByOver500ms` failed without the fix. `TestAForwardedListCrossesASlowLink` and `TestASlowReplyIsNoSilence` hold the other side.

A model-run test of the fix tried halting links and peers of the second release, and found [two](halting-followers-refuse-every-sorted-list.md) [bugs](cancelled-piece-loses-a-second-release-pin.md). The wait that was left [has since been mended](../../decisions/reads/small-lists.md#halting-peers).
