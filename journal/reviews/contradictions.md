# Where the documents contradicted each other

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A model-made reading of the second release's documents found 24 places where two of them disagreed. Where the stronger sentence was a promise, the code changed or the README lists a known issue.

| One said | Another said | Settled by |
|---|---|---|
| A one-key read takes at most 500 ms | A large value waits 3 s for memory | Code: it is refused in time |
| The worst read took 1 s | It took 4.6 s | The known issue gives both |
| A scan of any size completes | It loses its hold after 30 minutes | A known issue. Holding for ever would let one client fill the disk. So would counting from the last piece, since only time bounds a hold on a retired file. The 2 GiB of one Range is gRPC's own limit, and RangeStream has none |
| A scan fails after 30 minutes | Only if it has been compacted too | The second is what the code does |
| No compaction cuts a scan short | One does once the hold has ended | The same known issue |
| Large requests fail no other client's | Replies to writes share one limit | Code: [a reserve for smaller replies](../bugs/memory-budget/reply-dropped-for-a-larger-one.md). A flood is a known issue |
| A refused write never applies | `ResourceExhausted` can mean applied | Code: [it is now `Unavailable`](../bugs/memory-budget/applied-write-passes-for-refused.md) |
| Reads stop for under a second in a huge command | The limit is 500 ms | Both hold: a one-key read is refused in that time, not kept |
| History does not stop writes | Over the quota they wait, and are refused after 3 s | Both hold: that refusal is overload, and ends by itself as history goes |
| A renewed lease does not end for slowness | It can be lost in a long write | Code for most causes, and known issues for the rest |
| A late lease lasts up to ten times its TTL | None expires during a long write | Both hold: the first is about keep-alives that are held up |
| Setting the time changes only TLS validity | Wall clocks end tokens after a stop, and set a restored revision | Both hold: the first is about a running machine. The guarantees now name the others |
| A disk of another cluster stays out | Its replica joins, and keeps that disk | Both hold: the data stays out |
| A damaged disk heals without an operator | A lasting I/O error needs one | Wrong bytes heal. A device that fails every write cannot, and the README's limits say so |
| No answer without a credential | Probes and metrics need none | They show no data, and the guarantees link to the list |
| A lagging replica's clients get answers | A linearizable read of `health` fails there | It stays: that read is `etcdctl endpoint health`, and clients retry the refusal elsewhere |
| Nothing changes for a lagging replica's watches | A compaction at the newest revision can cancel them | The promise is that a watch ends only if what it needs is gone. The two wider sentences were loose |
| A read replica has the same guarantees | It refuses reads two hops down, and slows no lease when cut off | Code for the first. No majority hears a holder that is cut off, at a voter either |
| Every call is decided at the present | Status and the hashes describe the local file | They are judged at the present, and exist to describe that file |
| `--client-cert-auth` makes the name the user | A verified certificate is enough | The manual, by what the code does |
| The quota counts only live data | It counts history too | The manual: the quota counts both, and only live data raises the alarm |
| The leader sends the file, and scans hold mapped pages | The replica pulls it, and nothing is mapped | The first describes the problem, and the [architecture](../../internal/node/snapshot/README.md) the design |
| etcd's clients work unchanged | jetcd's lock and election clients fail | The README's limits name the absent services |
| A read is refused with `Unavailable` | Under load it gets a code that is not retried | The architecture gives both, and why |

## In the fourth release's documents

| One said | Another said | Settled by |
|---|---|---|
| Every read is answered or refused within 500 ms | Full processors or links delay reads, and scans take longer | Known issues for the first two. The promise is for reads of one key, since a scan takes as long as its size needs |
| No write is lost, and no answer is wrong | Reverted voters, lost disks, wrong clocks and Node's client can cause both | Each is a limit in the known issues, to which the README's promises now point |
| etcd's clients work unchanged | Go's STM fails where etcd waits | [Code](../bugs/client-libraries/stm-fails-when-the-leader-pauses.md) |
| A rolling restart fails no request | Scans and backups get 5 s at a stop | Both stand side by side in the manual. A replica cannot both wait for any reader and stop within 30 s |
| Large reads fail no other client's requests | Reads of values over 120 KiB are refused when too many ask for them | Both hold: only the readers of large values are refused, and their clients repeat the read |
| An abandoned lease ends | None expires during a hold | Both hold: a hold ends by itself. The limits of leases now name it |
| No file has a token | An archive holds tokens | The manual was wrong. An archive has backups and log entries, and neither has had a token since cluster version 3 |
| A replica heals without an operator | The cluster waits if most disks cannot be trusted | Both hold: healing needs a majority, as the README's limits say |
| A watch without require-leader goes quiet at a cut-off replica | Go's is moved | The manual: only clients that are not recognised go quiet |
| `status --check` passes with a minority down | After a reboot, a bare majority waits | The check's job is to fail when no write can commit, and none can in that wait. The manual now names it |
| etcd's clients work unchanged | A key has a limit that etcd lacks | Both stand: it is a stated limit, and a longer key gets a clear error |
