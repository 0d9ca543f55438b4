# Keep-alives whose answers were not read escaped the memory budget

**Status:** fixed.

**Found by** a model-run test of memory bounds, by reading. It showed when tried.

**How it showed.** One connection with 1,000 streams that read nothing took a replica with a limit of 128 MiB past 256 MiB.

**Cause.** Each stream could hold 4,096 unanswered keep-alives, and none was charged.

**Fix.** Past 128 on a stream, each is charged to its connection. With no room the stream is not read until it is below 128, so no keep-alive is refused.

**Cost.** A connection that has used up its share renews 128 leases on each stream in the time of a commit.

**Tests.** `TestKeepAlivesWhoseAnswersAreNotReadTakeBoundedMemory` went past 128 MiB without the fix, and stays at 60 MiB with it.
