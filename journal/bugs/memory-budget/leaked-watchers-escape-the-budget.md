# Leaked watchers had no limit

**Status:** fixed.

**Found by** a model-run test of the memory bounds.

**How it showed.** One client took a replica with a limit of 256 MiB past 1 GB, in 11 s with long keys.

**Cause.** A watcher and its keys were charged to nothing.

**Fix.** Each is charged to its connection, in a pool of 1 GiB that shrinks with the heap's limit as the other does. A connection may hold as much as it leaves free, and a create past that is refused with a reason.

**Not chosen.** The pool of requests and replies. Watchers last, so a fleet's 240,000 would have shrunk every scan's pieces and brought the disconnection of slow clients closer, for good.

**Cost.** With no memory limit, one connection can have about a million watchers on short keys. Under the lowest it can have about 140,000. Both figures are by arithmetic.

**Test.** `TestAClientThatLeaksWatchersIsRefusedAndNoOther` failed without the fix.
