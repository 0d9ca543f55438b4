# One present

**Status:** current.

## The problem

To keep reads inside 500 ms, a replica that fetches a file has peers answer its linearizable reads, commit its writes and lend it events.
Everything else still went by its old file. So the better the swap hid, the further the replica contradicted itself.
These tests hold a follower in mid-transfer. Each was run against the first release (16c61bb):

| A client of that follower | Got |
|---|---|
| Writes a key, reads it linearizably, or hears of it by a watch; then reads it serializably | The old value, at the first try in all three |
| Runs Go's STM, or reads serializably at a revision from another replica | `future revision`, which nothing retries |
| Revokes a role; then that user reads and watches | Both allowed |
| Calls Status or MemberList without a credential, after authentication was enabled while the follower was down | Answered |
| Runs the read of `etcdctl endpoint health`, or gRPC's health check | Passed, also on a wiped disk |

The history checker had seen none of it. It compared a replica's serializable reads only with each other.

## Where to decide

| Option | For | Against |
|---|---|---|
| Wait for the file before each reply, as etcd does | No state | Every write and read on that replica stalls for the whole transfer, which is what the project exists to avoid |
| Refuse serializable reads whenever the replica lags | Simple | A replica that is cut off lags too, and answering then is what serializable reads are for. It also needs a threshold, below which the fault remains |
| Keep the highest index shown, and send it to a peer with the read | Needs no leader | Borrowed events, and answers from peers of the first release, come with a revision and no index. A peer cannot wait for a revision without a new message, and its errors carry none to check |
| **Keep the highest index and revision shown. If the file is older, make the call linearizable** | No new message and no second way to forward. It also covers a start, when nobody knows what was shown | One read round more. A replica that has shown more than it holds needs a leader, though a peer might have had the answer |

Only the last was built. It rests on one fact: all that was shown is committed, so any later read index covers it.

The present has two numbers because neither is enough. A change of rights moves no revision, and an event names no index.
The revision is raised in the one function that fills in every header. The index is raised by writes and by forwarded answers.
An answer from the replica's own file needs neither, since views only move forward.

**What it costs a replica that is cut off.** A reply can leave just before the entry that it speaks of arrives, and the cut can fall between them.
The 15 ms that a write already waited for the applier makes that rare. With 64 writers on the replica, each pausing 20 to 70 ms, it refused serializable reads after
0 of 40 cuts as a follower and 1 of 40 as a read replica. Keep-alives would have made it the rule on a read replica, since their headers had the log's revision and nothing waited for
the feed. They now carry the replica's own, unless the lease has ended.

## Denials

A replica can hold its present and still be wrong for a client that was granted a right elsewhere a moment ago. A stale value is what a
serializable read asks for, but no client retries a denial, and a watch that is refused stays refused. So a denial or `future revision` from the file
sends the read to a round as well. The price is that a replica that is cut off says `Unavailable` to a caller whom it would have denied.

## Calls that only this replica can carry out

A peer cannot defragment this file or hold this watch, but it can judge the caller. A new message for that would not reach peers of the first release.
So each such call first makes an ordinary read that needs the same rights. For a watch that is a transaction with the range in its
else branch, which is authorised and never runs, so it costs the same for any range.

The first plan for watches was to compare the file's auth revision with a peer's, and to let the file decide if they were equal. That fails once a token is a
session in the file: Go's client logs in for each stream, so no old file knows the token, though users and roles are unchanged.

A watch whose *right* is missing from the file waits for the file. Open watchers are checked against the file, and a peer lends no events across a change of rights, so
it would hear nothing anyway. A Go client is moved to another endpoint after about 3 s. **So in a fleet that enrols machines all the time, watches on a swapping replica
still stop for the length of the swap.** Mending that means having the lending peer check the watchers, which [came later](../watches/watchers-at-scale.md).

Status was the hard case. A replica that restarts without a leader cannot know whether authentication was enabled meanwhile, so it now refuses, just when an operator
wants it. `swapline status` reads the status page, which never needed a credential.

## Health checks

`etcdctl endpoint health` reads the key `health`, and takes any answer, even a denial, as a pass. Newer versions then list the alarms.

| Option | Outcome |
|---|---|
| Refuse the alarm list on a replica that lags | Misses any tool that only reads the key, and takes alarms from an operator during a swap |
| **Never forward a linearizable read of the key `health`** | Chosen. A program that stores something under that very key must try another replica during a swap |

`/readyz` had passed on a follower in mid-transfer too, if it had been running before it fell behind: its serializable probe was answered by the old file.

Making gRPC's health check honest nearly weakened the history checker. Its pings used that call as one that needs no peer, and a slow ping excuses slow reads.

**systemd** is told `READY=1` once the replica is healthy. Waiting only for that would hang a script that starts the founders one after another, since the first
is healthy only when the last is up. A replica cannot tell that from being cut off, so after ten election timeouts without a leader it reports ready in either case.

## Watch headers

A response to a watcher that was behind carried the newest revision. npm's `etcd3` resumes from the header: replaying 60 values of 100 KB over a connection that broke once, it
got 22 and no error, in three runs of three. The header is now the revision that the watcher has reached, and it gets all 60.
The header of the response that creates a watch in the past claimed as much, and is now the revision before its start. That differs from etcd.

## One path

One-key reads and all others each had their own way from a round to an answer, on a type with over a hundred methods. They are now two kinds of job on one path in `serve/read`.
The one-key job still has no goroutine and shares a call to a peer with up to 63 others.

Three replicas served 60,000 one-key reads a second, half of them serializable, in eight alternating pairs of 12 s runs on a busy machine.
They used 50 to 57 µs of processor a request before the change (mean 54.3), and 49 to 59 µs after it (mean 55.6). Those runs cannot show a difference of that size.
What was added to a serializable read is three atomic loads and one pin for each batch; to a linearizable one, a comparison of its key with `health`.

## The checker

It now holds serializable reads and watches from now to every reply and event of their replica, and each watch header to what was delivered. Under authentication,
one new user after another gains a right and loses it, and reads and watches on every replica meanwhile.

| `torture --secure` against | Installs | Uses and denials of a changing right | Went back | Wrong rights | Wrong watches |
|---|---|---|---|---|---|
| The first release: 45 s of network faults, pauses, kills and broken installs | 24 | 697 | 15 | 16 | 78 |
| This code: three runs of 60 s, with disk faults too | 83 | 3,492 | 0 | 0 | 0 |

## Limits that follow the round trip

The first version added the distance over 100 ms to each limit. `TestPromisesHoldWhileEveryLinkIsClogged` failed at once: with 400 ms between replicas, 26 reads were refused after about 520 ms.
A replica that had just restarted had measured only the slow links. Not stretching while most voters report congestion left 7 such reads, on a read replica that heard of it late.
Now the limits stop at 450 ms for any round trip up to 420 ms, and do not stretch for 16 s after congestion, which is how long a sample is kept. The test then passed twice of twice.

That rule could have locked a cluster whose network had become slower for good: rounds fail, failures count as congestion, and congestion forbids stretching. So a failed round is only as late as it
outlasted the distance.
