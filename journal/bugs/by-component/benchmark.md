# Bugs in the benchmark and the cluster launcher

**Status:** fixed.

| Bug | How it showed | Fix |
|---|---|---|
| When a watch stream ended, the simulated machine moved its whole connection. Once the server learned to move watchers off a lagging replica, that replica lost all its clients, and swaps were measured without load on it. | The demo printed a longest read of 0.00 ms on the swapping replica. Every gate passed. | Only the watch moves (7dd6218). A new gate requires the replica to keep its share of reads. Earlier swap figures from the quarter hour in which both behaviours existed are void. |
| The outage was counted in log entries, so it was shorter for Swapline, whose log also holds keep-alives. | The grey bands differed in the first side-by-side plot. | Count revisions. |
| Traffic began while a replica was still fetching the loaded data. Its serializable reads rightly found no key, and were called wrong. Its install counted against the swap. | `--load-only` followed at once by `--skip-load`. | Wait until every endpoint has the load's revision; count installs from the start of traffic. |
| A closing check that was refused under overload counted as a wrong answer. | A run at several times the server's capacity. | Retry it; no answer at all fails its own gate. |
| When replicas died, the run waited over a minute for closing checks and then gave no report. The quoted log held only the end of a stack trace. | etcd panicking under load. | A death ends the script with a verdict, and the log is quoted from the panic's first line. |
| With its only endpoint avoided, a scan dialled an empty URL. | A run against one endpoint. | Scans take the endpoints in turn. |
| The peer proxy read all of `/proc/net/tcp` for each connection. With many sockets and quick redials it took the machine over. | Load averages above 100 during fault tests. | Ask the kernel for the one socket (0f6c18c). |
| etcd repeats a watcher's notice of compaction when over 512 watchers are behind. The fleet restarted the watch for each notice, and then blamed etcd for the overlapping events. It also overcounted etcd's cancelled watches, and loaded it with extra reads. | A wrong answer from etcd in `crowded-swap`. | Drop whatever comes for a watch that has ended, as clientv3 does. etcd's swap figures from before this are void. |
| `large-values` built its text corpus inside the timed part, so whichever server ran first, always Swapline, paid 115 ms. | A trace of each request showed the first ten waiting for their values. | Build it first (7ed29ff). |
| The 500 ms gate did not look before the fault. | An 8 GB run that passed with a read of 654 ms. | It covers all but the warm-up. |
| The lean client sent reads before the server's settings, as grpc-go does not, and the wait for a connection was in no figure. | Pacing accepts, and a review of the first fix. | It waits (216baf8), and the report has "connection made" (3ac4dbb). |

**A stall whenever a partition healed** was the proxy's, and not the server's: see [read-rounds](../../decisions/reads/read-rounds.md).
