# The memory budget

**What these bugs share.** Memory that a client could make a replica hold was charged to nobody, or to an account that other clients shared. So memory grew without bound, or the wrong client was refused.

**What answers them today.** [One budget](../../decisions/load/one-budget.md) charges memory to its connection. Watchers [share chunks of events](../../decisions/watches/watchers-at-scale.md), and a write's reply is [read from a pinned view](../../decisions/writes/jobs.md).

| Entry | About | Status |
|---|---|---|
| [applied-write-passes-for-refused](applied-write-passes-for-refused.md) | An applied write could get the code of a refused one | replaced |
| [crowd-reads-its-own-tails](crowd-reads-its-own-tails.md) | Watchers that got a large revision together stopped sharing it | open in part |
| [forwarded-lists-escape-the-budget](forwarded-lists-escape-the-budget.md) | A lagging replica took in sorted lists that it had no room for | fixed |
| [full-disk-read-replica-memory](full-disk-read-replica-memory.md) | A read replica with a full disk kept every write in memory | fixed |
| [huge-revision-memory](huge-revision-memory.md) | Each watcher that replayed a huge revision held a copy | fixed |
| [idle-calls-use-up-the-memory-for-requests](idle-calls-use-up-the-memory-for-requests.md) | Idle gateway watches cost another client its lease, and idle observers had lists refused | fixed |
| [idle-watch-with-long-metadata-is-cut](idle-watch-with-long-metadata-is-cut.md) | An idle watch with long metadata counted as stalled | fixed |
| [large-writes-get-small-ones-refused](large-writes-get-small-ones-refused.md) | A flood of large writes got small ones refused | fixed |
| [leaked-watchers-escape-the-budget](leaked-watchers-escape-the-budget.md) | Leaked watchers had no limit | fixed |
| [lease-key-lists-fill-the-leaders-memory](lease-key-lists-fill-the-leaders-memory.md) | A lease's keys filled the leader's memory | fixed |
| [lease-lists-escape-the-budget](lease-lists-escape-the-budget.md) | Lists of leases escaped the budget | fixed |
| [listing-again-doubles-memory](listing-again-doubles-memory.md) | A swapping replica's memory doubled when its watchers listed again | fixed |
| [reply-dropped-for-a-larger-one](reply-dropped-for-a-larger-one.md) | A write's reply was dropped for a larger one | replaced |
| [reply-waits-for-its-own-requests-memory](reply-waits-for-its-own-requests-memory.md) | A reply waited for its own request's memory | fixed |
| [slow-gateway-reader-refuses-other-lists](slow-gateway-reader-refuses-other-lists.md) | A slow reader of a large list in JSON had others' lists refused | fixed |
| [slow-lists-lose-their-state-after-a-minute](slow-lists-lose-their-state-after-a-minute.md) | Lists that a compaction passes as they begin fail after a minute | open |
| [slow-reader-cut-by-others-large-reads](slow-reader-cut-by-others-large-reads.md) | Two clients' sorted lists disconnected a third | fixed |
| [slow-sorted-list-refuses-all-others](slow-sorted-list-refuses-all-others.md) | One slow reader of a sorted list had all others refused | fixed |
| [stream-requests-escape-the-memory-budget](stream-requests-escape-the-memory-budget.md) | Streams' requests were charged to nobody | fixed |
| [unread-backups-escape-the-budget](unread-backups-escape-the-budget.md) | Unread backups escaped the budget | fixed |
| [unread-keepalive-replies](unread-keepalive-replies.md) | Keep-alives whose answers were not read escaped the memory budget | fixed |
| [unread-watch-replies-escape-the-budget](unread-watch-replies-escape-the-budget.md) | Unread replies of watch streams were not charged | fixed |
| [long-watch-key-ends-all-watches](long-watch-key-ends-all-watches.md) | A large watch request ended all of a Go client's watches when memory was short | fixed |
| [health-watches-use-up-the-budget](health-watches-use-up-the-budget.md) | Idle health watches used up the clients' memory | fixed |
| [partial-replicas-fill-their-upstreams-memory](partial-replicas-fill-their-upstreams-memory.md) | Partial replicas filled their upstream's memory | fixed |
| [outside-watchers-each-hold-a-large-revision](outside-watchers-each-hold-a-large-revision.md) | Watchers outside a partial replica's prefixes each held a large revision | fixed |
| [replies-in-a-moving-line-are-dropped](replies-in-a-moving-line-are-dropped.md) | Replies to a flood of writes were dropped though their line was moving | fixed |
| [lists-of-a-partial-file-are-not-charged](lists-of-a-partial-file-are-not-charged.md) | The list of a partial file's changes was outside the budget, and files passed their limit | fixed |
| [limit-changes-the-order-of-ties](limit-changes-the-order-of-ties.md) | A limit changes the order of ties in a long sorted range | fixed |
| [small-read-refused-beside-large-puts](small-read-refused-beside-large-puts.md) | A small read failed beside its client's large puts | fixed |
| [late-sweep-takes-a-reader-for-stalled](late-sweep-takes-a-reader-for-stalled.md) | After a late sweep, a steady reader was taken for stalled | fixed |
| [small-request-of-many-messages](small-request-of-many-messages.md) | A small request that decoded to many messages escaped the budget | fixed |
| [a-look-at-a-large-value-takes-its-room](a-look-at-a-large-value-takes-its-room.md) | Each read of a large value took its room once for nothing | fixed |
| [weighing-a-write-reads-its-values](weighing-a-write-reads-its-values.md) | Weighing a write read each value that it would copy | fixed |
| [one-large-event-shuts-out-its-watchers](one-large-event-shuts-out-its-watchers.md) | One large event filled the budget, and its watchers' leases ended | fixed |
| [events-waiting-for-the-link-refuse-writes](events-waiting-for-the-link-refuse-writes.md) | Events that waited for the link used up the budget, and others' writes were refused | fixed |
| [link-window-doubles-without-end](link-window-doubles-without-end.md) | After a pause of the link, its window doubled without end, and leases were lost | fixed |
| [streams-keep-their-callers-ranges](streams-keep-their-callers-ranges.md) | Watch streams kept their callers' ranges outside the budget | fixed |
| [steady-lists-earn-the-heap-room](steady-lists-earn-the-heap-room.md) | Steady lists took a replica to 1.9 GB | fixed |
| [small-machine-gets-whole-budgets](small-machine-gets-whole-budgets.md) | A small machine got whole budgets | fixed |
