# Room for a fleet's repeated keep-alives

**Status:** current.

**Problem.** At 250,000 proxied machines, keep-alives were answered 12 s late after an overload of 10 s, and 21 s late after a power cut. Their TTL is 20 s.
No lease was lost, but replicas grew from 1.2 to over 4 GB, and writes were refused for 20 s after the start.

**Cause.** Once an answer is 500 ms late, its client asks again, every 500 ms. So 50,000 keep-alives a second become up to 500,000.
The leader [merges repeats](cheap-keep-alives.md) while they wait, but had room for only 131,072, which is a quarter of a second of those. Two repeats of one lease so rarely met there.
It refused the rest, and each follower sent its refused batches again every 50 ms. Decoding them took 18% of the leader's profile in the overload, and 44% after the direct fleet's power cut.

| Option | Verdict |
|---|---|
| Answer a repeat with the first one's answer | Wrong: a lease must last from when the answered keep-alive was sent |
| Drop a repeat | Go's client would not notice. One that counts its answers would wait for good |
| A merging line at each follower | Not built. It would also hold a repeat behind a batch that is stuck on a bad path, which short leases cannot afford |
| A follower's batch waits for room | Not built. It ends the decoding, but repeats would still not meet, so the log would have to take them all |
| **Room for two million more, as far as memory is spare** | Chosen. The leader then has each lease in its line once. A replica with 1 GiB has the old room, and one stream's share is as it was |

One run each, of the proxied fleet. The second build has other changes too, and ran on another machine.

| After a power cut | Before | After |
|---|---|---|
| Slowest keep-alive | 21.8 s | 3.9 s |
| All healthy after | 3.4 s | 1.6 s |
| Last refused write, after the start | 19 s | 4 s |
| Longest read once all were healthy | 926 ms | 500 ms |
| A replica's memory | 4.4 GB | 2.2 GB |

The overload then recovered in 0.75 s and not 6.25. That run shows less, since its keep-alives were never much over 500 ms late.

**Left.** A replica with little memory still refuses a batch only after it has decoded it.
