# Fragments from two replicas could be joined under a false header

**Status:** fixed.

**Found by** a model's reading of [the fix that passes them on](fragments-fill-the-proxy.md).

**How it showed.** It did not show in eight breaks on real processes.

**Cause.** etcd's Go client keeps the first fragment's header, and the second replica may end its response before or after that revision.

**Fix.** The client ends the response at that revision itself.

**Cost, and what lost.** None.

**Test.** `TestFragmentsFromTwoReplicasEndWhereTheFirstHeaderSays` failed without the fix.
