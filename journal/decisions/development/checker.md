# Checking every answer without a search

**Status:** current.

## The problem

The promises cover more than a register: scans and past reads at exactly one revision, watches, leases,
a latency limit, and writes whose outcome the client never learns. Under overlapping faults about one
write in ten ends that way. The checker had to handle millions of operations, know nothing of the
server, and also work when faults come from outside and it is not told of them.

## Options

| Option | Verdict |
|---|---|
| A search for a linearization (porcupine) | Not built. Each unknown write stays open to the end of the history, and a minute of faults leaves many hundreds. Scans and transactions span keys, so the history cannot be split by key. |
| A model built from acknowledged writes alone | Not built. Unknown writes and lease expiries leave holes, and no read after a hole can be compared exactly. |
| Take the store's own order, from one watch, and verify it | Chosen. |

Every reply names a revision, so the store itself offers a linearization, and checking an offered one
is a single pass. The worry is circularity: the watch comes from the system under test. It is not
trusted. Each revision that it reports must be exactly what one request would do to the state before
it, each acknowledged write must be one of those revisions, and revisions must respect real time. A
wrong watch can cause an alarm under the wrong heading, but cannot hide a wrong answer.

Puts carry unique values, which identifies an unknown put. Deletes carry nothing, so they are matched
to revisions by augmenting paths. The first version was greedy, single keys before ranges, on the argument
that spans nest. That was wrong, and raised one false alarm after more than a hundred runs: a range delete fits
a one-key revision only while that key is alone in the range, so the single delete may be the one needed later.

The price: compaction must stay behind that watch, so the recorder does the compacting.

A history of 263,000 lines took 3.2 s of CPU and 338 MB to load and check (a busy shared machine).

## The 500 ms limit, when nobody says who was down

The recorder pings each replica every 100 ms on the connection that carries its reads, and watches its
own timer. A read is charged only for time in which its replica answered pings. That would excuse a
replica that freezes whole, as a cold mapped file can make it, so when the run makes its own faults,
silence that no fault explains is a failure of its own. The default test leaves that one out, because
other tests starve it. With two five-replica clusters pinned to one core of a busy machine, one read
of 5,787 took 527 ms.

The slowest one-key read of a run is the server's own refusal timer: 400-410 ms at first, and 300-310 ms
since that timer was shortened.

## Can it fail?

Doctored histories (`TestDoctoredHistories`) show that each check fires. They do not show that the load
and faults ever provoke a bug, so bugs were also put into the server, one at a time, and run for 30 s at
600 requests a second, up to four times.

| Bug put in | Found in run | As |
|---|---|---|
| The leader answers reads without a quorum | 1 | 144 not linearizable |
| A helper answers a forwarded read before reaching its index | 1 | 10 not linearizable |
| Serializable reads are served before catching up | 1 | 110 went back |
| A forwarded write is sent again when its connection breaks | 1 | 6 applied twice |
| Refusal at 550 ms | 1 | 541 late reads |
| Leases end 500 ms early | 1 | 14 early ends |
| Watchers skip the revisions that came with a snapshot | 1 | 20 wrong watch responses |
| Appends are acknowledged before the sync | 4 | 16 lost writes |
| An expiry ignores a renewal just ahead of it in the log | **missed**, then 1 | 21 early ends, once the load had been changed |
| Lease timers are not rebuilt after an install | **missed** | Some other leader ends the lease. `TestLeasesFollowTheInstalledFile` finds it. |
| The watch hub is not told of a swap | missed | Harmless under writes: the hub sees the gap at the next batch. |

The first miss changed the load. Six lease holders rarely renewed in the few milliseconds between an
expiry's proposal and its apply. Now dozens of leases are granted at one moment and renewed at moments
spread over the second in which they expire.

With the log's inode check and the peers' counters both disabled, all four copied and rolled-back cases
of `TestForgetfulVoterCannotOutvoteASavedWrite` fail by serving the old value.

## Against etcd 3.7.4

It ran against etcd before Swapline had a server. Three 60 s runs, five replicas, 221 faults and no bad
disks, on a busy shared machine:

- No lost, doubled or stale answer in 22,877 writes and 57,322 reads, and no wrong watch event in 62,613.
- 6,945 one-key reads waited over 500 ms on a replica that answered pings.
- One lease was gone 1.4 s before the end of an acknowledged renewal, just after a replica woke from a pause.
- Eight watches were cancelled as compacted with a floor below the revision that they needed.
- Five status replies paired an applied index with another state's revision. etcd does not promise otherwise.

In another run a keep-alive succeeded 3 ms after its lease was known to have ended.

There was one false alarm on etcd. etcd reports no progress on a stream while a compacted watch on it has not been
cancelled by the client, so a healthy watch looked stuck. The recorder now cancels, as clientv3 does.

## Totals on Swapline

Runs of 60 s on one busy shared machine, each on the newest commit of the time: 3 and 5 voters, up to 14
read replicas, TLS with authentication, and the race detector, with files of 1-30 MB. Runs with larger files,
and their failures, are in `bugs-faults.md`.

| Runs | Faults | Installs | Acknowledged writes | Reads | Watch events | Lease renewals |
|---|---|---|---|---|---|---|
| 118 | 7,577 | 4,030 | 683,253 | 1,400,066 | 2,086,449 | 109,799 |

None gave a wrong answer. 2 broke the time limit, and one more, which is not counted, never recovered;
`bugs-faults.md` has the causes. Installs are counted from a metric, so any just before a kill are missed.
