# Client libraries

**What these bugs share.** etcd's clients differ in what they retry, and in how they take a refusal. An answer that suits one makes another loop, repeat a write or stay put.

**What answers them today.** The server recognises Go's and Node's clients and answers each in its own way. Some cases remain open. See [clients](../../../docs/operate/clients.md).

| Entry | About | Status |
|---|---|---|
| [clean-stop-leaves-lock-waiters-keys](clean-stop-leaves-lock-waiters-keys.md) | A clean stop left the keys of thousands of lock waiters | fixed |
| [dead-replica-keeps-a-waiters-key](dead-replica-keeps-a-waiters-key.md) | A waiter's key stayed if its replica died | fixed from version 5 |
| [drain-fails-calls-behind-nginx](drain-fails-calls-behind-nginx.md) | Behind nginx, a drained replica failed calls | fixed |
| [ended-lock-call-ends-the-retrys-wait](ended-lock-call-ends-the-retrys-wait.md) | A Lock call that had ended failed its own retry | replaced |
| [ended-lock-call-takes-go-mutexs-lock](ended-lock-call-takes-go-mutexs-lock.md) | A Lock call that had ended deleted the key of a later Go Mutex | fixed |
| [expired-token-ends-go-clients-open-watches](expired-token-ends-go-clients-open-watches.md) | A new watch with an expired token ends the open watches of a Go client with no password | fixed |
| [endpoint-sync-strands-a-client](endpoint-sync-strands-a-client.md) | Endpoint sync left a client with one read replica, and a rolling restart cost its lease | open in part |
| [sync-keeps-a-cut-off-read-replica](sync-keeps-a-cut-off-read-replica.md) | Endpoint sync kept a client at a read replica that was cut off | fixed |
| [member-list-refused-at-a-healthy-read-replica](member-list-refused-at-a-healthy-read-replica.md) | MemberList was refused at the last fit read replica | fixed |
| [node-reads-did-not-fail-over](node-reads-did-not-fail-over.md) | Node's reads failed when one of its three endpoints was cut off | fixed |
| [node-shut-out-as-the-leader-returns](node-shut-out-as-the-leader-returns.md) | Node's client was shut out just as a paused leader returned | fixed |
| [expired-token-ends-nodes-open-watches](expired-token-ends-nodes-open-watches.md) | A new watch with an expired token ends a Node client's open watches | fixed |
| [go-client-with-own-interceptor-is-not-moved](go-client-with-own-interceptor-is-not-moved.md) | A Go client with its own stream interceptor is not moved | fixed |
| [large-event-silences-etcd3gw-watch](large-event-silences-etcd3gw-watch.md) | A watch response of over 64 KiB of JSON silenced etcd3gw's watch | fixed |
| [late-lock-call-holds-after-unlock](late-lock-call-holds-after-unlock.md) | A Lock call that had ended took the lock afterwards | fixed from version 5 |
| [lock-erases-a-leaders-value](lock-erases-a-leaders-value.md) | Lock erased the value of a campaign with the same name and lease | fixed |
| [node-refusal-livelock](node-refusal-livelock.md) | A Node client with a backlog and a refused watch reconnected for ever | fixed |
| [node-repeats-a-write-whose-reply-is-dropped](node-repeats-a-write-whose-reply-is-dropped.md) | Node repeated a write whose reply was dropped | open in part |
| [older-go-client-hears-an-event-twice](older-go-client-hears-an-event-twice.md) | Each clean stop had older Go clients hear the last event twice | fixed |
| [password-change-silences-others-behind-grpc-proxy](password-change-silences-others-behind-grpc-proxy.md) | Behind etcd's grpc-proxy, one user's new password silenced other users' watches | fixed |
| [retried-campaign-loses-its-key](retried-campaign-loses-its-key.md) | A Campaign call that had ended deleted the key of its retry | fixed from version 5 |
| [retried-lock-waiter-keeps-its-key](retried-lock-waiter-keeps-its-key.md) | A waiter that asked again and then gave up kept its key | fixed |
| [dark-endpoint-costs-leases](dark-endpoint-costs-leases.md) | A dark endpoint costs a Go client with no pings its leases | open |
| [withdrawal-gives-go-election-two-leaders](withdrawal-gives-go-election-two-leaders.md) | A Campaign call that had ended deletes the key of a waiting Go Election | fixed from version 5 |
| [restart-silences-watches-behind-grpc-proxy](restart-silences-watches-behind-grpc-proxy.md) | A restart silenced watches behind etcd's grpc-proxy once their token had expired | fixed |
| [proxy-behind-nginx-still-silenced](proxy-behind-nginx-still-silenced.md) | With nginx between etcd's grpc-proxy and the cluster, a new password still silenced other users' watches | fixed |
| [node-watch-silent-after-proxy-refusal](node-watch-silent-after-proxy-refusal.md) | Behind etcd's grpc-proxy, a Node client's ended watch silenced all later watches of its key | fixed |
| [stm-fails-when-the-leader-pauses](stm-fails-when-the-leader-pauses.md) | A pause of the leader failed Go's STM | fixed |
| [node-shut-out-by-a-pause-of-the-leader](node-shut-out-by-a-pause-of-the-leader.md) | A pause of the leader shut Node's client out for 5 s | fixed |
| [node-repeats-a-write-behind-grpc-proxy](node-repeats-a-write-behind-grpc-proxy.md) | Behind etcd's grpc-proxy, Node repeats a write that timed out | open |
| [quick-rolling-restart-shuts-node-out](quick-rolling-restart-shuts-node-out.md) | A quick rolling restart shut Node's client out | fixed |
| [campaign-from-before-version-5](campaign-from-before-version-5.md) | A Campaign call from before version 5 gave two leaders after it | fixed |
| [late-campaign-fails-its-retry](late-campaign-fails-its-retry.md) | A Campaign call that arrived after its retry made that fail | replaced |
| [nodes-lock-call-is-not-withdrawn](nodes-lock-call-is-not-withdrawn.md) | A Lock call from Node whose write timed out held the lock | fixed |
| [ended-call-fails-go-mutex](ended-call-fails-go-mutex.md) | Below version 5, a call that had ended failed a waiting Go Mutex | open in part |
| [displaced-call-wrote-its-key-again](displaced-call-wrote-its-key-again.md) | A Lock or Campaign call that had lost its place wrote its key again | fixed |
| [sync-after-a-crash-strands-a-client](sync-after-a-crash-strands-a-client.md) | Endpoint sync after a crash left a client with one read replica | fixed |
| [cut-off-spare-took-calls](cut-off-spare-took-calls.md) | A spare that reached no peer after its restart took half of a client's calls | open for old clients |
| [late-campaign-gives-go-election-two-leaders](late-campaign-gives-go-election-two-leaders.md) | Below version 5, a Campaign call that arrived late gave two leaders | replaced |
| [overtaken-retry-is-aborted](overtaken-retry-is-aborted.md) | A retry failed with Aborted if its first call arrived after it | fixed from version 5 |
| [lock-calls-fail-beside-a-huge-deletion](lock-calls-fail-beside-a-huge-deletion.md) | Lock calls failed beside a huge deletion | fixed |
| [swap-costs-a-live-waiter-its-turn](swap-costs-a-live-waiter-its-turn.md) | A live waiter at a swapping replica lost its turn | fixed |
| [upstreams-restart-forgets-a-spare](upstreams-restart-forgets-a-spare.md) | An upstream's restart made a stopped read replica no spare | fixed |
| [rolling-restart-fails-stm-with-a-new-token](rolling-restart-fails-stm-with-a-new-token.md) | A rolling restart failed some calls of a Go client that had just logged in | fixed |
| [etcdctl-watch-ends-when-one-link-is-cut](etcdctl-watch-ends-when-one-link-is-cut.md) | `etcdctl watch` ends when its replica loses the link to the leader | not a bug |
| [healthy-spare-refuses-serializable-reads](healthy-spare-refuses-serializable-reads.md) | A spare that had caught up refused serializable reads in an outage | fixed |
| [denied-keep-alive-costs-other-leases](denied-keep-alive-costs-other-leases.md) | One lease that a Go client might not renew cost it its others | fixed |
| [an-open-watch-keeps-its-token](an-open-watch-keeps-its-token.md) | A client that only watched lost its token, and then its watches | fixed |
| [half-closed-watch-streams-never-end](half-closed-watch-streams-never-end.md) | Watch streams that were closed as jetcd closes them never ended | fixed |
| [short-outage-silences-etcd3gw-for-good](short-outage-silences-etcd3gw-for-good.md) | Four seconds without a majority silenced etcd3gw's watches for good | fixed |
| [python-watch-gets-a-response-with-no-event](python-watch-gets-a-response-with-no-event.md) | python-etcd3 took unasked progress for a change of its key | fixed |
| [denied-lock-leaves-a-lease](denied-lock-leaves-a-lease.md) | A denied Lock left a lease | fixed |
| [drained-replica-hangs-up-at-the-hello](drained-replica-hangs-up-at-the-hello.md) | A drained replica hung up on clients that looked like its crowd, and a full one on `drain` | fixed |
