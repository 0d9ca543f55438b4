# Bugs found by torture runs and fault scenarios

**Status:** fixed.

## In the server

**A joining member was listed as a voter.** Seed 1200, three voters, disk faults. A member is added as a
learner and promoted once it has caught up. For etcd's tools, one added as a voter was listed as a voter
until it had a name, and it serves for a moment before it publishes that. The run saw it serving and
listed as a voter, and wiped the next disk. That left one good voter of two, and the cluster rightly
waited for ever. An operator's rolling replacement could have done the same. A member is now listed as a
learner from the moment that a disk takes its place. `TestAJoiningMemberIsNotListedAsAVoter`.

**Status said term 0** on a restarted replica that could not reach a majority, because the term came from
raft, which had not started. `TestInstallDropsADivergentTail` saw the term go back. It now comes from the
log too.

**Reads hung while a replica opened its disk.** Seeds 1311 and 1321 reported a frozen replica, with reads
of 520-850 ms, just after a rollback. On a machine at load 100 that looked like noise, but both were in the
same place: the replica had set its disk aside, and was creating a new one while the machine's disk was slow.
The client port was opened before the disk, so connections waited in its backlog instead of being refused.
Every start did the same, which the harness had excused as down time. The port now opens after the disk.
`TestReplicaRefusesReadsWhileItsDiskOpens`.

**Refusals came too close to the limit.** On five virtual machines with 3 GB files, at commit e840099, a
recorded run went through 31 real power cuts and a replaced machine: 7 cuts of all five at once and 4 of the
leader; 9 hit a receiver and 10 a sender in mid-transfer. It had 201,281 acknowledged writes, 492,366 reads
and 3 completed installs, and no wrong answer. But two refusals arrived after 501 and 509 ms. The server
gave up at 400 ms, which left too little for everything else. It now gives up at 300 ms (c333dcc).

## Not explained

Seed 497986191, three voters with 1 GB files, on a shared machine at load 130: 27 reads took about 600 ms on a
replica that had just restarted and been elected. It missed pings for about 300 ms, on top of the 400 ms at
which it then refused. Starvation would do that, and so would a stall in the process. A run at load 60 with 74 kills
of the same kind of cluster did not repeat it; its slowest read took 439 ms.

The same run failed a second way: a replaced member was not serving within the minute allowed. It took 71 s.
Other faults broke three of its transfers, one donor took 12 s to offer a file, and replay then stalled, probably
on the saturated disk. The limit was briefly made to grow with the file (388ab6e), and put back: a limit is
not loosened because a run missed it.

The same seed and options were then run twice under the one-minute limit, with the 300 ms timer:

| Commit | Machine load | Installs | Slowest read | Verdict |
|---|---|---|---|---|
| cf5c361 | 28, falling | 4 | 249 ms | Failed: the harness did not wait for a defragmentation (below) |
| d2939f3 | 7 | 10 | 292 ms | Failed: the checker mismatched a delete (below). The same history passes the corrected checker. |

Neither had a frozen replica or one that was slow to rejoin. A seed does not fix timing, so their faults differed.

## In the test harness

**The partition proxy collapsed on a busy machine.** Four runs at once all reported a cluster that never
healed, while the harness burned 19 cores. To learn which replica had dialled, the proxy read `/proc/net/tcp`
for each connection. With thousands of sockets that outlasted the handshake, so replicas dialled again,
which caused more reads. It now asks the kernel for the one socket.

**A wrong guess about restarts.** A scenario expected a lagging replica to need a snapshot after all
replicas had been killed. It needed none: trimming frees whole segments, so a restart shows more of the log.
The scenario now empties that replica's disk.

**A failed run took ten minutes to say so,** as each final check waited its full minute, and each reported
its own deadline instead of the last real error.

**Each try at a defragmentation had 3 s.** A 1 GB replica finished five in a row, in 8-14 s each, while the harness
reported that it had finished none in a minute. One try may now use the whole minute.

**The checker reported a deletion that nobody had asked for.** One key was deleted three times by requests of
unknown outcome. Two had named that key, and others its range. The second deletion came while the key was alone in
its range, so either kind fitted; greedy matching spent a single-key request on it, and had none left for the
third. The server was right. Matching now takes an earlier choice back. `TestDoctoredHistories` has this case,
and its twin in which one delete really applies twice.

**A watch was asked to reach a revision before its own start.** A watcher saw that the run was not over, slept,
and then drew a start 20 revisions ahead, past the run's last write. The server rightly reported no progress, and
`TestTransferSurvivesInterruption` failed with a watch from 2134 that "never reached" 2112. The start is now drawn
before that check. What a watch must reach is unchanged.

**The overload scenario stalled its neighbours.** `TestMassExpirySparesLiveLeases` failed once, on a busy machine,
with 22 reads over 500 ms. The two on record returned over 200 ms after their own deadline, so the recorder itself was
not running. Scenarios share a process, and one of them floods from 6,000 goroutines. With the flood made to overlap,
pings took up to 194 ms in one of two runs; in two runs without that overlap, none took over 25 ms. That did not repeat the
whole 1.7 s stall, so the cause is likely and not proven. The flood now runs alone.

That failure was of the read limit alone: no lease was lost. Fifteen more runs tried to repeat it, and all passed. Four
shared two cores with six busy loops. Eleven had the flood in the recorder's process during the expiry, five of them on
two cores with four busy loops and 32 threads. In those eleven a second process also read from each replica, 38,000 times
in all, and never waited over 275 ms. So nothing points at the server, and the recorder's stall remains likely and unproven.

**The recorder raised a false alarm on a cluster that had just been compacted,** as a restored one now is. It reads up to 400
revisions back, and the checker knew only of the run's own compactions. `torture record` now finds the floor before it starts, and
the checker holds the cluster to it both ways. A run that starts its own cluster still assumes none.
`TestRecordingAClusterThatWasJustCompacted`, and three doctored histories.

**Halving a file did not always damage it.** `TestEachBadDiskHealsByItself` waited in vain for an install. The
file had 3.8 MB of pages, and grows 4 MiB at a time, so just after growing its second half is unused. The replica
rightly went on. The scenario now cuts at half of what has been written.
