# Unread replies of watch streams were not charged

**Status:** fixed.

**Found by** a model-run test of the memory bounds.

**How it showed.** One connection asked 3,000 streams for progress and read nothing. The replica passed 1 GB, and counted 32 MB.

**Cause.** Each stream could queue 4,096 replies, which were charged to nothing.

**Fix.** They are charged as events are. Once the streams have used up their room, a stream's requests are not read while 32 of them have unsent replies. Those are counted apart from events, or a busy stream could never cancel a watcher.

**Tried first.** A limit of 32 at all times. It hung the model's client, which sends many requests before it reads, as a real one may.

**Cost.** One more item in the stream's queue for each request.

**Test.** `TestAStreamThatReadsNoRepliesIsChargedAndStopsBeingRead` failed without the fix.
