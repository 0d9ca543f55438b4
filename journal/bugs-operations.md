# Bugs found in settings, status, packaging and by outside clients

| Bug | Found by | Cause and fix |
|---|---|---|
| With no `--snapshot-*` flag, the log was cut to 5,000 entries and not kept by size. | Reading what `serve --check` printed | Kong validates an embedded struct twice. The second pass took a default from the first for a flag. The unit test had not embedded the struct; it does now, and the default is computed and not stored. The `baseline` commit has this bug. |
| A repeated `--listen-peer-urls` listened on both values. | A test that overrode the launcher's flag | The decoder appended. The last value now wins, as in etcd. |
| An empty settings file started an empty one-replica store. | Rewriting a sample file in many ways | It is refused. |
| `swapline version` said `(devel)` in a release archive. | Running the archive outside the checkout | The environment turned Go's version stamping off. The release script turns it on, and CI checks. |
| `serve` warned about the variables of `swapline status`. | Following the operations page in one shell | Variables that any command reads are known. |
| A `kube-apiserver` whose only endpoint was fetching a snapshot never became ready. | `TestKubernetes` | Its reads and writes were forwarded, but its caches wait for watch events, and the replica had none until the swap. A replica that is behind now gets events from a peer. |
| `python3-etcd3` lost its watches when a replica caught up. | `TestPythonEtcd3` | The first fix for the row above ended the stream for the client to resume, which etcd's Go client does and this one does not. A replica that is behind now feeds its own watchers from a peer, and only the Go client's streams are ever moved. |
| A rolling restart failed writes with `request timed out`, in about one run of four. | `TestARollingRestartFailsNoRequest`, once it also restarted replicas before clients had returned to them | A leader handed over and, with no clients of its own to drain, stopped at once. Writes that it had proposed for followers were committed by its successor, but nobody was left to say so. It now refuses new ones and waits for those. 30 runs then passed. |
| Reads waited 520-850 ms on a replica that was starting or rejoining. | `swapline torture`, seeds 1311 and 1321 | The client port was opened before the disk, so connections sat in its backlog. It now opens afterwards. |
| A login under the name `root:PASSWORD` put that password in the log. `SWAPLINE_USER=NAME:PASSWORD` beside `--password` sends such a name. A failed call was logged under any name that its token claimed. | A model's review, reading the code | The log is fed with a connection locked, and could not read the file. Names are now checked later, on the log's own goroutine, so at most once for each line allowed. `top` still goes by the claim, since it sees every request. |
| Refused watches, and keys that went with their leases, were not logged. | The same review | A refused watch does not end its call, and an expiry has no client. A fleet's leases end one by one, so the leader sums them over 5 s. |
| `ETCD_DATA_DIR` from a file with Windows line ends named another, empty directory. | The same review, following the manual | It is refused. Trimming it would move an installation that already has that directory to an empty one. |
| One prefix at its quota stopped a whole `revert`, at every try. | The same | Such keys are skipped and listed. |
| `--bytes 1,5MB` was accepted, and `--bytes 0.5` set a quota of 0. An origin with a final slash could never match. A wrong address or authority showed only as a timeout, and a space in `--endpoints` lost an endpoint. | The same | The sizes are refused, origins and endpoints are trimmed, and the commands keep the reason that etcd's client drops. |

That review also ran 150 Go clients, at about 4,500 requests a second on a shared machine, against three voters and two read replicas in a second zone. Two voters swapped, and then the leader and the archiving replica were killed.
Each of 150 prefixes ended at its quota of 50 keys. No watch missed any of 284,439 events, and 0, 89 and 61 streams became 44, 56 and 50 within 45 s. The log crossed zones once.
When the clients stopped, the automatic hold kept all 150 leases. The archive reported a gap, as logs were cut to 200 entries, and a restore to a later revision gave the same keys and values as the live cluster.
