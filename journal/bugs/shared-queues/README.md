# Shared queues

**What these bugs share.** A small request waited behind other clients' work in a socket, a read round or a queue, often where no deadline counted the wait.

**What answers them today.** [One admission table](../../decisions/load/one-admission-table.md) decides by class and age who waits and who is refused. [Small lists](../../decisions/reads/small-lists.md) take no turns.

| Entry | About | Status |
|---|---|---|
| [crowd-cuts-short-a-downstreams-reads](crowd-cuts-short-a-downstreams-reads.md) | A crowd at a voter had its read replicas refuse reads early | fixed |
| [crowd-waits-over-500ms](crowd-waits-over-500ms.md) | A crowd's reads wait over 500 ms in a swap | open in part |
| [health-key-escapes-the-rate-limit](health-key-escapes-the-rate-limit.md) | A read of the key `health` escaped rate limits | fixed |
| [large-value-waits-over-500ms](large-value-waits-over-500ms.md) | A read of one large value waited 3 s | fixed |
| [observe-escapes-the-rate-limit](observe-escapes-the-rate-limit.md) | Observe scanned a prefix for a user who was limited to no reads | fixed |
| [probes-at-the-connection-limit](probes-at-the-connection-limit.md) | A full client port silenced the metrics port | fixed |
| [reads-wait-behind-events](reads-wait-behind-events.md) | Reads wait over 500 ms on a link that is full of events | fixed |
| [request-waits-for-another-client](request-waits-for-another-client.md) | A request was left unread until another client sent something | fixed |
| [slow-lists-hold-every-turn](slow-lists-hold-every-turn.md) | Slow lists held every turn of a lagging replica | fixed |
| [many-outside-watches-silence-all](many-outside-watches-silence-all.md) | Many watches outside a partial replica's prefixes silenced them all | fixed |
| [outside-watch-ended-by-others-previous-values](outside-watch-ended-by-others-previous-values.md) | Another client's previous values ended a small watch at a partial replica | fixed |
| [huge-revision-ends-an-outside-watch](huge-revision-ends-an-outside-watch.md) | A huge revision ended a watch outside a partial replica's prefixes | fixed |
| [health-watchers-hold-up-writes](health-watchers-hold-up-writes.md) | Watchers of gRPC's health service held up writes | fixed |
| [repeats-tip-a-slow-leader](repeats-tip-a-slow-leader.md) | Repeated keep-alives tipped a slow leader over | fixed |
| [slow-lists-get-a-bystander-refused](slow-lists-get-a-bystander-refused.md) | Slow lists got a bystander refused, and a starved replica blamed its readers | fixed |
| [a-flood-on-slow-processors-slows-others](a-flood-on-slow-processors-slows-others.md) | On slow processors, one user's flood slows others fourfold | fixed |
| [a-large-flood-earns-a-credit](a-large-flood-earns-a-credit.md) | A large flood slowed other users for its first seconds | fixed |
| [starved-voters-refuse-writes](starved-voters-refuse-writes.md) | Voters that other programs starved passed for a full network, and refused writes | fixed |
| [a-write-is-refused-after-its-deadline](a-write-is-refused-after-its-deadline.md) | A write waited in three queues in turn, and was refused too late | fixed |
| [slow-disks-cap-the-keep-alives](slow-disks-cap-the-keep-alives.md) | On slow disks, a large fleet lost its leases | fixed |
| [keep-alives-outgrow-a-call](keep-alives-outgrow-a-call.md) | A batch of keep-alives could outgrow a call between replicas | fixed |
| [polls-of-time-to-live-overwhelm-the-leader](polls-of-time-to-live-overwhelm-the-leader.md) | Polls of TimeToLive cost other clients their leases | fixed |
| [change-of-a-rule-holds-up-every-watch](change-of-a-rule-holds-up-every-watch.md) | A change to one role's rule held up every user's watches, for seconds | fixed |
| [slow-rack-holds-up-a-distant-watcher](slow-rack-holds-up-a-distant-watcher.md) | Watchers behind one slow link held a distant watcher to their own pace | open in part |
| [a-pause-doubles-the-links-window](a-pause-doubles-the-links-window.md) | A pause in the events doubled the link's window | fixed |
| [binding-makes-keep-alives-late](binding-makes-keep-alives-late.md) | A loop of `access bind` made keep-alives late | fixed |
| [empty-replicas-swamp-the-voters](empty-replicas-swamp-the-voters.md) | Empty read replicas with watchers swamped the voters | fixed |
| [partial-replicas-overload-inner-replicas](partial-replicas-overload-inner-replicas.md) | Partial replicas overloaded the small replicas at the top of the tree | fixed |
| [huge-revision-holds-up-a-lagging-replica](huge-revision-holds-up-a-lagging-replica.md) | A huge revision held up a lagging replica's watchers | fixed |
| [outside-watchers-each-replay-the-backlog](outside-watchers-each-replay-the-backlog.md) | Watchers outside a partial replica's prefixes each fetched the whole backlog | fixed |
| [replicas-on-one-link-outbid-each-other](replicas-on-one-link-outbid-each-other.md) | Replicas that shared a link outbid each other, and reads failed | fixed |
| [least-window-overfills-a-slow-link](least-window-overfills-a-slow-link.md) | The least window overfilled a very slow link, and leases were lost | fixed |
| [waiting-replicas-take-the-voters-time](waiting-replicas-take-the-voters-time.md) | A crowd of read replicas without a feed took all the time of the voters | fixed |
| [searches-overload-the-top-of-the-tree](searches-overload-the-top-of-the-tree.md) | Searches overloaded the small replicas at the top of the tree | fixed |
