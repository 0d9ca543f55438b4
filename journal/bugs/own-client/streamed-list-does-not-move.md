# A streamed list failed when its replica died

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** It ended after under 200 of 6,000 keys. By reading, each one that was refused for overload was also sent again.

**Cause.** A download moved only until its first reply, and had a loop of its own.

**Fix.** A replica names the list's revision in a header. The client goes on after the last key at that revision, and makes the last piece's count and header those of the whole. Downloads use the one loop.

**Cost, and what lost.** Against release 6 it fails as before. Reading the revision beforehand lost: it costs every list a round trip.

**Test.** `TestAStreamedListGoesOnAtItsRevisionAfterAMove`, `TestAnOverloadedClusterGetsFewListsAgain` failed without the fix.
