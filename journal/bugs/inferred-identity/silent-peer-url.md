# A wiped founder with a silent peer URL founded a second cluster

**Status:** fixed.

**Found by** a model-run test of the fix in [absent-undialled-voter.md](../stale-membership/absent-undialled-voter.md), which asked whether that fix delays invitations.

**How it showed.** A founder had two peer URLs, and packets to one were dropped. Its settings named no other voter. It was wiped, and started 0.1 s later beside a survivor.
It founded a cluster in 6 of 6 runs before that fix, and in 6 of 6 after it. Only after it was a write acknowledged, 4.6 s after the start.

**Cause.** The survivor's dial ends when every URL has failed, which takes a silent one a second. The dial that just missed the disk, the next one, and the
invitation to the silent URL take 2.5 s together, and the disk listened for 2 s. The call for newcomers can add 0.5 s to a round.

**Fix.** A disk listens for one period per peer URL (`join/join.go`). It then founded nothing in 6 of 6 runs.
Calling the URLs at once would have left no margin, by reading: the two dials alone take 2 s.

**Cost.** A founder or a sole voter starts 2 s later for each further peer URL, or 0.5 s on loopback.

**Test.** `TestDiskWithASilentPeerURLListensUntilASurvivorCanInviteIt` (join) failed without the fix. It checks the period on a simulated clock, since the runs above need a packet filter.

A model-run test of the fix founded and restarted stores whose members had one to three peer URLs. Founding took 2.2 to 6.5 s, and a sole voter with three URLs restarted in 6.1 s. A lease of 3 s outlived each restart, and a wiped founder rejoined in under a second.
