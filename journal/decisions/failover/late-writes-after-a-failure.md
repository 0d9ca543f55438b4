# Writes that came back late after a leader failed

**Status:** current.

## The problem

In 8 of the simulator's seeds 30001-32000, a write through a survivor took up to 2.7 s after the leader fell silent. The limit is 1 s, plus an allowance for the seed's links and disks.
With `fail-leader` alone, 300 seeds passed. So the cause was something that an earlier fault had left behind.

| Seeds | The log | Cause |
|---|---|---|
| 30714, 31214, 31378, 31924 | One voter gave the leader up after 0.3 to 0.5 s, and the majority after 0.8 to 1.1 s | One late heartbeat in the last minute raised a voter's patience to 750 ms. The election and the writes that had piled up then took 0.4 to 0.7 s more |
| 30811, 30932, 31284, 31820 | Nobody gave the leader up | The voters' syncs had stalled for 5 s, some 6 s earlier. Patience included twice the longest recent sync, so it was longer than the watch, and raft's own timer decided |

Both can happen on real machines: after any pause of a leader, and after a stall of shared storage.
My first guess for the second row was a round trip that the pause had inflated. That measure is a minimum, and was sound.

## Options

| Option | Verdict |
|---|---|
| Forget lateness when the leader changes | A cluster whose leaders all stall would never learn patience. Not built |
| Cap patience at two fifths of the election timeout, so a silent leader is given up after 500 ms | Chosen. The cost: a leader that no majority hears for 0.5 s is always replaced, where it could last 0.85 s |
| Drop the allowance for syncs | With disks that are always slow, a needless election costs two of them. Not built |
| Count syncs only while this voter's own last one was slow | Chosen (`Judge.LastingSyncTime`) |

Two more changes came from reading, and no seed is known to need either by itself:

- After a split vote, a voter waited for the remembered sync time, up to 1 s. It now waits three heartbeats at most, by when a slow voter has reported its sync.
- A voter stood only three times, over about 200 ms. If it had the only log that could win, and the majority gave up later, raft's timer decided. It now stands in turn for an election timeout.

## Results

| Seeds | Before | After |
|---|---|---|
| 41001-41060, with `stranger,fail-leader`, which stalls all disks first | 9 late, by up to 1.2 s | None |
| The ten seeds of this entry and of [replies from history](../writes/replies-from-history.md), three times each | At least 4 of 30 failed | None |
| 43001-43300, with random faults and then `fail-leader` | Not run. One such seed in sixty failed among 30001-32000 | None |
| 44001-44300, with the four failures alone | Not run | None |

## A rolling restart after a wrong clock

Seed 42139, one of 150 with all faults, failed a write in a rolling restart, in one run of eight. A voter whose wall clock had jumped had voted for an outage 20 s earlier.
Such a vote lapses after 5 s, but any replica's restart began that time again. At its own turn the voter so doubted every token for 5 s.
From cluster version 4, only a restart that itself shows an outage gives the votes more time (`TestOrdinaryRestartsKeepNoLoneVoteStanding`).

## The scenes afterwards

At 50,000 machines and `--size 0.2`, on six cores for the replicas and two for the load. Each figure is one run, or two where two are given. None had a wrong answer, a lost lease or a write unknown at a survivor.

| Failure | Figure | `kubernetes` | `proxied` | `direct` |
|---|---|---|---|---|
| Leader killed in a swap | Writes are back | 49 ms | 271 and 149 ms | 156 and 201 ms |
| Leader silent | The same | 330 ms | 329 ms | 320 ms |
| Leader's disk hangs in a swap | The same | 31 ms | 181 ms | 83 ms |
| Dark zone | The same | 370 ms | 380 ms | 366 ms |
| Rolling restart, in which no request failed | Spread within 20% | Too few streams | 27 s | 32 s |
| Power cut | First write | 853 ms | 636 ms | 977 ms |

Four runs failed another gate:

| Run | Gate | Cause |
|---|---|---|
| `direct`, leader killed in a swap | 1,357 events were never delivered | The generator. An agent that was reconnecting when its home died waited for it for good. Mended, and the second run passed |
| `direct`, dark zone | Compaction cancelled 121 watches | The generator. In a traced run, all 154 such watches were on connections that it had just closed itself, and resumed from their last events. They now count as orphans. The longest read of three runs took 571, 424 and 630 ms, where the limit is 500, and that is open |
| `proxied`, leader killed in a swap | Compaction cancelled 20,000 watches, a replica's whole share | Probably the scene: the swapping replica was frozen for 13.5 s before the log had passed it. The second run, and that with a hung disk, had `--history 20s` and passed |
| `direct`, power cut | A read took 1.1 s | Not looked into here |

The cancelled watches of `proxied` were later shown to be the scene's doing. Every 10 s it compacts to the revision of 10 s before, so an absence that spans two of those moments loses history.
These runs had `--size 0.02 --machines 5000`, where a replica has 1,200 watches:

| Away, in seconds of the traffic | Leader killed | History | Cancelled, beyond those of the killed leader |
|---|---|---|---|
| 8 to just after 20 | Yes | 10 s | 1,200 |
| The same | No | 10 s | 1,200 |
| The same | Yes | 20 s | 0 |
| 11 to 22 | Yes | 10 s | 0 |

So the leader's death has no part in it. A frozen replica stays away for 7.5 s of writes and 1,000 more, which is why small runs meet it.
