# Trying to break release 6, and then its fixes

**Status:** current.

Ten model-run tests used the unchanged programs as separate processes, each with its own load and checker. Three were of release 6, and seven of the fixes. Each find repeated, passed without its trigger, and has an entry under [bugs](../bugs/README.md).

| Part | Finds | What its record had, with no lost write or wrong answer | Left out |
|---|---|---|---|
| Release 6: the core | 1 | 685,000 writes, 3.7 million events, about 380 faults and 251 swaps, at only 300 to 1,200 writes a second | Power cuts, TLS, users, large stores, network delay |
| Release 6: clients | 8 | 223,794 writes, 3.55 million events and 130 faults; 30,720 requests beside etcd | jetcd, kube-apiserver, Patroni, TLS, JWTs |
| Release 6: the operator's tools | 7 | 61 power cuts under archives, shipping and `accept`; 13 switches; 3 migrations | Forks, NFS, stores over 250 MB |
| Fixes: disks and replacement | 4 | 111,056 writes and 823 faults, partly beside release 6. It checked unique keys, not linearizability | Power cuts, the counter's volume, release 5 |
| Fixes: archives | 6 | 134 restores; 646,331 events at partial replicas | Changes of keys, damaged bases, `revert` |
| Fixes: the client and proxy | 5 | 77,774 writes, 19,767 marked refusals and 96 faults | Restores, JWTs, slow links, memory |
| Fixes: access and limits | 4 | 1,748 changes of rights beside 116,280 calls | Partitions, slow links, revocation lists |
| Fixes: leases | 4 | 4,425 leases, most on syncs of 205 ms. None ended early or came back | Read replicas, changes of members, swaps |
| Fixes: erasure and the log | 2 | 53,487 writes, 154 faults and 31 erasures | The lasting counter, power cuts |
| The fixes of those finds | 4 | 3,361 leases on slow disks, 70 restores and 41 faults under the client | Quarantined disks, roles of watches |

## The earlier cases

Of 183 cases from before release 6, 178 passed on fa4ba945.

| Case | Why it did not pass |
|---|---|
| `dark-endpoint-costs-default-clients-their-leases` | A known fault of Go's client |
| `leader-removes-itself-then-crash` | Its delay of writes now also hits the counter. A copy that delays only the data directory passed three times, and a second model judged it as strict |
| `fleet-redials-too-late-after-an-outage` | It was stopped at the batch's limit of 240 s. No verdict |
| `older-go-client-hears-an-event-twice` | Its old `etcdctl` was missing. No verdict |
| The one that polls TimeToLive | Its driver was starved. No verdict |

## A check of the changed tests

A model that wrote none of them read the 79 changed files of tests up to 1a994a6d. It found no loosened limit, and two weakenings: a dropped case of a key for encryption, and simulator seeds whose faults had been replaced. It also found promises that the manual had narrowed.
The key's case and the seeds' faults are back, as are the old words of disk-14 and access-7. The manual still has five narrower statements, each of which is a known issue: an unknown outcome at the quota, `revert` past `--seen`, the log's count after a restart, a lease's age after an absence, and read-6's revocation list.

Another model read the later changes, up to 14619598. A merge had dropped the simulator's disaster with a spoiled disk, and a test of borrowing had lost two assertions. Both are back. It judged `waittest.Bubble` as strict, though it explores fewer orders under the race detector.
Three new tests follow fixes that now refuse or ask where they had acted. With partial replicas, the simulator's switch of regions with an heir has no load.

## Leads

Seen, but not traced:

- A follower that was cut off for 3 s, and whose disk then hung, left 25 writes unknown after 7 s.
- `history` lacked 5 of 1,822 acknowledged writes in one soak. They may lie between the two eras that it searched. A second soak lacked none of 1,466.
- Abandoned leases ended up to 100 s late in a cluster of mixed releases. On an overloaded machine, holders lost 156 of 3,890 leases.
- In another run on slow disks, clients gave up 23 of 3,361 leases, and one that was abandoned ended 51 s late.
- `snapshot restore` ignores `SWAPLINE_DATA_DIR`.
- An archive disk that fills never frees itself, since pruning needs a new base.
- `swapline status --check` exits 0 when its endpoints are in different clusters.
- One run of the core's soak, with most faults at once, hit its time limit and kept no logs. A voter of release 6 once exited after a pause with no log line.

By reading:

- Before a migration's cut, a `CORRUPT` alarm does not stop the writes that are passed to etcd.
- `history --since` checks no points inside a file for steps of the clock.
- A lender keeps an old view again at each request, which may lengthen the life of a compacted value. Stalled connections are dropped largest first, but a shared event counts only 256 bytes.
- A response that a move splits keeps its first fragment's header in Go's client. The proxy holds a reply that is not in fragments whole.
- A registration whose check of its keys is always refused never learns that they are gone. A flood on a caller's connection to the proxy delays its keep-alives.
- A guest of the proxy can have a request in flight when authentication is turned off.
- A spare whose transfer outlasts `--spare-after` may count as stalled. A region stops even for a rival's promotion that never had a majority.
- The chart's main Service never selects a spare that votes. The JWT algorithm name `Ed25519` is refused. The example agent was not tried under the fleet's role, nor a replica under strict overcommit.
