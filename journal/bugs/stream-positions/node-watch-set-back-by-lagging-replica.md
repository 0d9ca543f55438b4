# A lagging replica set a resumed watch back

**Status:** fixed.

**Found by** a model-run test of the clients, with npm's `etcd3`.

**How it showed.** A watch resumed on a replica that was cut off, whose reply to the create had an old revision. That client resumes after any header, so at the next break it heard `v1 v2 v3` again.

**Cause.** The reply's header was the replica's own revision, even below the watch's start.

**Fix.** A watch that starts past the replica's present is judged by a linearizable read, which raises the present over all that its client can have heard. Go's client ignores that header, and does not wait.

**Not chosen.** Answering with the revision before the start. For a watch that really starts in the future, the replica would have shown a revision that does not exist.

**Cost.** On a replica that is cut off, such a create waits, and holds up its stream's later requests.

**Test.** `TestResumedWatchIsNotSetBackByALaggingReplica` failed without the fix.
