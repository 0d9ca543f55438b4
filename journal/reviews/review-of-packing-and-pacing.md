# A review of packed frames, paced backlogs and changed tests

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A model that wrote none of it read what changed after eadf1a9 in `storage` (but for the archive), in the delivery of watch events, in `rpc/ride.go`,
in existing tests, and in the benchmark's gates and checks.

## Three faults

Each was found by reading, and has a test that failed first.

| Fault | Evidence | Fix |
|---|---|---|
| **Filler no longer pushed a purged value out of the log.** Retention counts bytes before packing, but a file is given up only when it is full | 4 MB of zeros took 1,960 bytes. A value was still on disk after 600 MiB of them, with the log trimmed to one entry | The log shrinks at most four times: now and then a frame goes as it is. The value was gone after 10 MiB. Text, which halves, is packed as before |
| **Four clients that had stopped reading held up every replay** while a replica borrowed events. Each new event put the pacer's deadline off | `TestClientsThatStopReadingHoldUpNoReplayWhileAPeerLendsNewEvents`. A first form of it passed, since its writer waited for each event | The deadline stands until the wait ends |
| **Lent events were compressed under TLS**, against [the manual](../../docs/operate/security.md) | `TestLentEventsAreNotCompressedUnderTLS` | They are not. So a cluster with TLS does not get [that gain](../decisions/watches/gathering-late-watchers.md) |

Ending a file by the weight of its frames was considered for the first, and not built. It would leave the rest of a reused file unwritten, with its old values.

## Previews

Reading found no gap, repeat or early progress. But previews begin at 16,384 watchers, so no run under faults ever met one.
A build with crowds of 2, slices of 1 and a preview after every slice passed the three model tests, and one torture run with 27 faults, 16 installs and 22,993 events.

## Changed tests and gates

| Change | Verdict |
|---|---|
| Dials wait in the generator's backlog (13b7b75) | **Not the same load.** Requests keep their schedule and are timed from it, but a crowd connects only as fast as a worker has time. That wait used to count as lag, and then raised no warning. The report now warns when its p99 passes 500 ms. Times to connect do not compare with earlier ones |
| A watch on a connection that the generator closed is an orphan (ea154b4) | Looser, and accepted: the store cannot tell such a watch where to resume. Only failure scenes excuse orphans, so the gate of a plain swap is unchanged |
| A line of sockets is served once round (b716362) | Accepted. Only the order of reading changes |
| A keep-alive stream is reopened on its connection (c3a1803) | Fewer dials, and accepted: clientv3 does that |
| Only tests that slow a link send whole files | Accepted. The others now cover the default |
| `TestStoppingTheLeader...` heals the links once the leader has exited | Gentler after the stop, and stricter in what must succeed. Accepted, since its author saw it pass without the healing too |
| The rest | Renames, pinned constants that changed, or stricter |

Left as it is: `torture run --ballast-value 30000` ends with "request is too large" only after its time limit.
