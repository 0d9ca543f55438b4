# Leads about clients

**Status:** current.

Model-run tests of f7ed10af left these leads with no result. A model ran each on real processes of 548362dd, on four shared cores, with no TLS or delay.
A figure is one run unless it says otherwise. etcd is 3.7.4 unless named.

| Lead | What was run, and showed | Verdict |
|---|---|---|
| One lease that may not be renewed ends its stream | 8 of 10 other leases were lost, 3 on etcd, and none without the denial | [Fixed](../bugs/client-libraries/denied-keep-alive-costs-other-leases.md) |
| 40,000 wrong passwords get reads refused | 513 of 660 were refused. Not run on etcd | [Fixed for all calls but logins](../bugs/costly-logins/waiting-logins-get-reads-refused.md) |
| A dark member of etcd costs a lease before a cut | A pause of the follower in use lost 15 of 20 leases of 3 s and 14 of 20 of 5 s. A stop of Swapline's leader after that pause lost four in each of two runs of five | [Fixed](../bugs/following-etcd/dark-follower-costs-leases.md). By reading, a new leader can still wait 2 s to greet the dark member. Shortening only that wait did not help: one of six runs lost 36 leases |
| Keep-alives through grpc-proxy fail with authentication | 5 of 5 leases were lost, as on etcd and 3.6.18. None was on 3.5.12 or 3.6.4, or without authentication | [Known issue](../../docs/known-issues.md). The only fix here would let strangers renew |
| Patroni cannot start with authentication | `patronictl list` of 3.0.2 finds no members, as on etcd, 3.5.37 and 3.6.18. It works on 3.5.12 and 3.6.4, and everywhere with `use_proxies` | [Known issue](../../docs/known-issues.md). The only fix here would list the members to strangers |
| Node's breaker blocks keep-alives | With one endpoint and an outage of 0.8 s, 3 of 3 leases of 3 s were lost, as on etcd. None was at 5 or 10 s, or with the breaker off. With three endpoints none was lost in two runs, though one client's breakers all opened | [Known issue](../../docs/known-issues.md). A longer grace after outages would delay every failover, and was not tried |
| Raw Watch streams are balanced away | 32 of 60 on Go clients' connections were ended within 25 s, and none on plain gRPC connections. etcd does not balance | [Known issue](../../docs/known-issues.md). They carry the header by which that client is known |
| Holders are sent to dark endpoints | Of three endpoints, one was paused and one stopped. 15 of 30 default clients lost leases of 10 s, 13 on etcd, and 10 with the pause alone. With the manual's pings and TTL none did | The [known issue of dark endpoints](../../docs/known-issues.md), whose advice covers it |
| Leases and holds across a switch of regions | A switch there and back lost none of 40 renewed leases of 3 and 10 s, with a hold or without. An abandoned lease of 5 s outlasted both under a hold of 45 s, and ended at 64 s | No bug. By reading, a hold is counted down in the log every 10 s, so each restarted leader can lengthen it |
| HAProxy applies a put twice | See below | The manual now says to [use `mode tcp`](../../docs/operate/clients.md#proxies). No test: CI has no HAProxy |

Eight Go clients put new keys through Debian's HAProxy 2.6.12 for 30 s, while its two replicas were killed six times in all. Two runs, not repeated on etcd:

| Setting | Applied twice | Of |
|---|---|---|
| `mode http`, `proto h2` | 20, 14 | 28,684, 28,253 |
| That with `retries 0` and `retry-on none` | 7, 7 | 36,423, 35,505 |
| That with `http-reuse never` | 22, 11 | 28,267, 28,018 |
| `mode tcp` | 0, 0 | 38,348, 36,944 |

**A wrong guess.** The gateway's errors lack the `error` field of etcd 3.5, which Patroni reads. It still logged in again after its token had ended.

**Not run.** Leases and holds in a dispute or a forced promotion, the automatic hold in a switch, and holders or watches that a drain, a cut or balancing sends to a dark endpoint.
