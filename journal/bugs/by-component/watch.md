# Bugs in watches: 383 missing events, 8,000 needless moves and a replay that did not end

**Status:** fixed.

Each had been seen once, and its logs were gone. For each we found a fault that gives that symptom, and reproduced the
fault. That it was the cause on the day is inference.

## 383 writes that had not reached their watchers

The [collapsed run](../../decisions/swap/large-file-swap.md) ended so, after waiting 30 s in which no event came. We had put it down to the
replica that never caught up.

**The check could not tell late from skipped.** Now a watcher that is still owed an event asks for progress. Told of a
later revision, it has had a wrong answer; otherwise the event is late, which fails a gate of its own. The old check also
let a progress notification stand in for the last broadcast.

**Our explanation did not fit the number.** A replica that had been behind for a minute would have owed tens of
thousands of events. 383 is about a third of a second of one replica's share. A skip in mid-run did not fit either: hot
keys are written again at once, and the gap in their versions would have been reported. So something had stopped just
short of the end, and stayed there.

**A lagging replica asked one helper, for ever.** Any answer counted as proof that its watchers were current, so they
were not moved either. A follower stays a helper while it is within 5,000 entries of the newest, which is 0.8 s of that
load, and appliers were stalling on full overlays in those runs. A helper that stalled in that last 0.8 s had nothing new
to give, and no later write could disqualify it. With both followers' flushes stalled, the old server's watcher was
still silent after 120 s (`TestWatchersHearEveryWriteWhileBothFollowersCannotFlush`). A replica now goes on to the next
helper when one has nothing new, and every third time to the leader. Sending the wanted index with each request would
have been more exact, but changes a peer message.

Reading the same loop found two more silences:

| Fault | Now |
|---|---|
| When the peers had compacted what came next and no file was on its way, the excerpt was dropped, so that the log might bring those events. Every watcher waited for that without limit, even one that started at the newest revision | They wait only while the log keeps them moving. After 3 s without, those below the peers' floor are cancelled as compacted, and the rest are fed |
| Feeding began only after a read round had succeeded, and an overloaded leader fails them | It begins anyway, and a head that advances counts as being served |

The first fix for the first of these (`8a7a804`) moved the head on at once, and left the old watchers to read the file as
the log filled it. In an overloaded run it cancelled all 1,600 watchers of a replica that needed no file; the old server
had cancelled 66 in a like run. A watcher that is behind is overtaken by any compaction in the log, where a current one is not, and a
test then showed just that. So they now stay current while they wait. Story 209 caught a hang in the first draft of that: peers
with different floors took turns to restart the one timer that the head and the parked watchers shared. Each has its own.

**No skip was found.** `TestWatchersOutliveTheirReplicasTroubles` runs the real feeding loop on four real files in
simulated time: lags, one or two installs, replays, stalled, slow and dead peers, no leader, pauses, cuts, compaction, slow
readers and resumed streams. It passes 3,000 seeds (`-seeds 3000`). We also broke the first fixed
server in six ways:

| Break | Noticed by |
|---|---|
| One peer for ever, as before | 19 of 20 stories |
| No limit on waiting for the log, as before | 3 of 20 |
| The head passes a compaction and leaves no watcher behind | The stories, and a test of its own |
| A pause counts towards a move, as before | A test of its own |
| The head passes a watcher that was created during a fetch | No story in 20; it now has a test |
| A swap wakes no parked watcher | No story in 20; it now has a test |

And we overloaded the old server seven times under the new check: five replicas on four cores, 8,000 machines at
0.4-0.5 of the rates, and in six runs random replicas frozen for 1-4 s. Four runs had elections, three a second replica
that needed a file, and three a replica that never caught up. Of 6.6 million answers none was wrong, and no event was
late at the end. So overload alone does not do it; it takes a stalled applier.

## 8,000 watches resumed on a new stream

Streams move once no peer has been reachable for 3 s, and that was measured on the clock. A replica that had been frozen
for 8 s thus moved all its streams if its first check after waking failed, such as a round that was in flight when it
froze. A failed check now counts for at most 1 s (`TestPauseMovesNobodyButBeingCutOffDoes`, in simulated time).

## A replay that did not finish in 100 s

A pass took in every watcher within 8,192 revisions, and stopped early only when all of them had run out of room. With
100 events to a revision, that window is most of the history. Once four replays had drifted apart, the first filled its
1 MiB after 700 events, and the pass went on copying events for nobody until it had looked at 8,192. So the time
depended on whether the replays stayed together.

We had read the profile, with 43% in allocation, as having no one thing to remove, and planned parallel passes. It took
a benchmark with the cursors apart to show 12 bytes allocated for each byte sent. A watcher now joins a pass when the
scan reaches it, and the pass ends when those that have joined are full. History lends its events, so only what is sent
is copied.

| On 6 cores of a busy shared machine | Before | After | etcd 3.7.4 |
|---|---|---|---|
| `BenchmarkReplay`, one watcher, events/s | 205,000 | 310,000 | |
| The same, four apart | 71,000 | 455,000 | |
| `watch-replay --size 10`, one replica, alternating | 36, 33, 57 s | 11.4, 7.3, 8.4 s | 15.3, 15.3, 17.1 s |

The old server took 33-57 s at load averages of 40-80, and did not repeat the 100 s, which included loading and came at 90.

**Found on the way:** a watcher at the end of a pass waits for those further back, so that they can share the next. A
steady supply of new watchers at one old revision kept it waiting for ever. It now goes on after at most 256 passes
(`TestNewcomersDoNotKeepAReplayWaitingForEver`).
