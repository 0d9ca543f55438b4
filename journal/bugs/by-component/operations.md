# Bugs found in settings, status, packaging and by outside clients

**Status:** fixed.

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
