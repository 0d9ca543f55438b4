# A watch with a password outlived a restore, or was told too low a revision

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** Behind the proxy, a watch with a password went on after `--keep-revision`, and skipped five events. Other watches ended as compacted, but at their own old revision, far below the new file's.

**Cause.** The restore ended the token, and the client ended the stream for that before it looked at the cluster. The caller's next stream was new to it. The revision came from the confirmation's header, which a replica holds below the watcher's start.

**Fix.** The cluster is compared first, and a refusal ends a stream only once every watcher has been answered. A watcher from another cluster is asked for from now, and that header is its compaction revision.

**Cost, and what lost.** One more round trip after a restore. A caller that opens a new stream after the restore, as when the proxy restarts too, is still a stranger to the proxy.

**Test.** `TestARestoreEndsEachWatchAtARevisionThatTheNewClusterHas` failed without the fix.
