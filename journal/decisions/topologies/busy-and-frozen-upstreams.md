# Read replicas below a busy or a frozen one

**Status:** current.

Three costs of having an inner replica between a read replica and the voters. The figures here are from one shared
32-core machine, whose speed varied by a quarter from minute to minute, so versions were run alternately.
[a-thousand-machines](../../measurements/a-thousand-machines.md) has the runs on separate machines, where the shortcut alone was not enough.

## Rounds that wait behind the upstream's own clients

On 100 one-core machines reads reached 68% of linear, with the 16 inner replicas full and those below them half idle.
To reproduce that, one inner replica and six below it each had a pinned core, shared with its copy of the load: 256
reads in flight, and 1,000 writes a second in all.

| Reads/s of each of the six | Runs |
|---|---|
| The inner replica has no clients | 42,400, 45,800, 38,800 |
| It has as many as they do | 26,000, 23,400, 21,700; later 20,000, 21,800 |
| The same, with `GOMAXPROCS=2` on each single core | 36,000, 31,200, 28,100 |
| Every round goes straight to the voter | 43,100, 36,900, 34,200; later 29,300, 33,800 |
| The same, with `GOMAXPROCS=2` | 38,100, 35,900, 35,900 |
| Crowded rounds go straight to the voter, at most one in 2 ms (`8b09152`) | Later 31,500, 31,000 |

Two more runs of the last, straight after a test suite and with nothing alternated, gave 21,700 and 22,900.

The inner replica's profile has 48% in looking keys up and answering, 15% in the poller and 12% in peer sockets. So the
rounds cost it little. They wait: Go looks at its sockets only when nothing can run, or every 10 ms, and a round needs
two such looks, one for the question and one for the answer from above. The median read went from 5 to 11 ms.

- **Priority for those below** is what I wanted, and Go has none to give. A second processor comes nearest, since the
  kernel then favours the thread that has just woken. It gained 30%, but made the longest reads worse when a crowd
  reconnects to one core, which is the case that the promise is about.
- **Every round to the voter** undoes the tree. A fleet's reads seldom share a round, so the voters would get nearly
  one call for each read again.
- **Only crowded rounds, from two hops down,** keeps a bound that needs no agreement: 32 replicas under each voter, 500
  calls a second each. About 55% of rounds took the shortcut. Deeper replicas do not, since there is no bound on how many they are.

The index now overtakes the entries, which still pass through the inner replica. With the usual 15 ms of patience the
prototype passed some reads up to that very replica, so a round that took the shortcut waited up to 150 ms. (Since `9433eea` every round of a read replica that follows closely waits, up to 220 ms.) A voter that
is slow or out of reach costs one round 100 ms, and is then left alone for 2 s.

## Several frozen at once

Those below six frozen replicas had gone without for up to 2.2 s: 700 ms to give up, then a search that asked one
replica at a time. An earlier fix shortened each wait in the first search, and so gave up on replicas that were only busy.

- The search now starts after 350 ms, while the old feed stays open. If the upstream speaks first, nothing changes. So a
  false alarm costs a few handshakes, and the limit can be short. Bytes that lie unread raise no alarm.
- A search asks the next replica when one has taken twice the last handshake's time, and keeps listening to the first.
  I had rejected this because several might accept. They do, and are let go at once. Only a search for a file still asks
  one at a time, since a donor that has accepted turns others away.
- A replica that doubts its upstream takes nobody in. Otherwise siblings would attach to each other.

Sending reads to a voter meanwhile would close the gap altogether, and was not built: it would move the load of up to 48
replicas onto the voters just when something is wrong.

| 40 read replicas, six inner ones frozen, two runs each | Longest read on each of those below, with retries | Longest wait for an answer or refusal |
|---|---|---|
| Before | 0.77 to 1.04 s | 275 ms |
| After (`1e5c2fc`) | 0.35 to 0.43 s | 236 ms |

## Eight copies of the log

One inner replica on a core of its own fed eight, at 6,000 writes a second.

| Frames | It sends | Its core | The core of one below |
|---|---|---|---|
| Plain | 71 MB/s | 30, 32, 27, 26% | 17, 17, 14, 16% |
| Packed with zstd at each hop (`b6004b9`) | 26 MB/s | 44, 38% | 18, 16% |
| Packed by the voter, and passed on as they arrived (`5769ae9`) | 26 MB/s | 19, 28% | 12, 19% |

A downstream that has fallen more than 16 frames behind gets entries packed anew, or plain if they are only on disk.
