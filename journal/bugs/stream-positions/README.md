# Positions on a stream

**What these bugs share.** Clients resume from the last revision that a stream told them. A header, a progress notification or an answer was ahead, behind or missing, mostly at a move or a stop.

**What answers them today.** A replica [never goes back on what it has shown](../../decisions/swap/one-present.md). A watch stream [ends in one way](stop-cuts-off-nodes-progress.md): progress first, then the end.

| Entry | About | Status |
|---|---|---|
| [compaction-revision-below-the-floor](compaction-revision-below-the-floor.md) | A watcher was told a compaction revision below the floor | fixed |
| [fragment-header-runs-ahead](fragment-header-runs-ahead.md) | A fragment's header claimed events that were yet to come | fixed |
| [keepalive-header-goes-back](keepalive-header-goes-back.md) | A keep-alive's header was below what its replica had shown | fixed |
| [moved-watch-hears-the-past](moved-watch-hears-the-past.md) | A moved watch heard an event from before its start | fixed |
| [node-watch-set-back-by-lagging-replica](node-watch-set-back-by-lagging-replica.md) | A lagging replica set a resumed watch back | fixed |
| [quiet-watch-cancelled-by-a-move](quiet-watch-cancelled-by-a-move.md) | A move ended a quiet watch as compacted | fixed |
| [quiet-watch-cancelled-by-first-compaction](quiet-watch-cancelled-by-first-compaction.md) | A move sent no progress if its own file had not been compacted | fixed |
| [refusal-cancels-nodes-quiet-watches](refusal-cancels-nodes-quiet-watches.md) | One refused watch had a Node client's quiet watches cancelled | fixed |
| [status-names-an-older-revision](status-names-an-older-revision.md) | Status names a revision below one that the replica has shown | not a bug |
| [stop-cuts-off-nodes-progress](stop-cuts-off-nodes-progress.md) | A stop cut off the progress of a client other than Go's | fixed |
| [ttl-follows-a-zero-on-a-stream](ttl-follows-a-zero-on-a-stream.md) | A stream gave a TTL for a lease that it had called gone | fixed |
| [watch-moved-before-its-start](watch-moved-before-its-start.md) | A watch that was moved before its replica reached its start heard an earlier event | fixed |
| [compaction-after-a-large-deletion](compaction-after-a-large-deletion.md) | A compaction just after a large deletion cancelled watchers of other keys | fixed |
| [outside-watch-gets-a-compacted-previous-value](outside-watch-gets-a-compacted-previous-value.md) | A partial replica's watch gave a compacted previous value | fixed |
| [outside-watch-is-never-balanced](outside-watch-is-never-balanced.md) | A stream that watched outside a partial replica's prefixes was never balanced | fixed |
| [observe-skips-values-at-a-stop](observe-skips-values-at-a-stop.md) | Observe skipped values just before a clean stop | fixed |
| [drain-fails-single-keep-alives](drain-fails-single-keep-alives.md) | A drain or a stop failed single keep-alives | fixed |
