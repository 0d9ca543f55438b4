# Slow transfers

**What these bugs share.** A transfer needs a pinned file, a held log and a place at its donor. Each had its own lifetime, so a slow transfer lost one of them, or kept others waiting.

**What answers them today.** [Transfers resume](../../decisions/swap/resuming-transfers.md), and the log is [held by the size of the file](../../decisions/swap/a-swap-that-ends.md) for [as long as the transfer could go on](log-hold-lapses-before-its-transfer.md).

| Entry | About | Status |
|---|---|---|
| [backup-expires-a-transfer](backup-expires-a-transfer.md) | A slow backup ended a transfer | fixed |
| [hung-read-replica-blocks-all-others](hung-read-replica-blocks-all-others.md) | Read replicas that hung in a transfer kept new ones from starting | fixed |
| [log-hold-lapses-before-its-transfer](log-hold-lapses-before-its-transfer.md) | The log's hold lapses while its transfer can still go on | fixed |
| [read-replica-transfer-starts-over](read-replica-transfer-starts-over.md) | A read replica's transfer started again at each break | fixed |
| [read-replica-waiting-for-a-file-serves-nothing](read-replica-waiting-for-a-file-serves-nothing.md) | A read replica that waited for its file served nothing | fixed |
| [partial-replica-never-gets-its-file](partial-replica-never-gets-its-file.md) | A partial replica's transfer was abandoned, and retried from its dead view for ever | fixed |
| [file-holds-up-its-feeds-beats](file-holds-up-its-feeds-beats.md) | A read replica left its upstream because the file held up the feed's beats | fixed |
| [blank-replica-acts-as-version-1](blank-replica-acts-as-version-1.md) | A replica that was fetching its first file acted as in cluster version 1 | fixed |
| [blank-replica-issues-no-proofs](blank-replica-issues-no-proofs.md) | A replica that was fetching its first file issued tokens with no proof | fixed |
| [missing-previous-value-cancels-borrowed-watch](missing-previous-value-cancels-borrowed-watch.md) | A lagging replica dropped its peer's events for lack of one previous value, and a compaction then cancelled the watch | fixed |
| [voter-never-catches-up-under-full-load](voter-never-catches-up-under-full-load.md) | Under a full load of large writes, a paused voter never catches up | fixed |
| [swap-of-8-gb-is-slower-than-release-5s](swap-of-8-gb-is-slower-than-release-5s.md) | The swap of 8 GB was slower than release 5's, with twice the memory | open in part |
