# A read replica left its upstream because the file held up the feed's beats

**Status:** fixed.

**Found by** a story in the simulator, which a model wrote to look for a swap that does not end.

**How it showed.** Over a link of 256 KiB/s that queues a second's worth, a read replica left its upstream every 2 s, and never got past the first 48 KiB of its file.
Real processes behind `tbf`, at 1 Mbit/s with a queue of 150 KB, left it twice and then finished. Three runs at 2 Mbit/s did not leave it. The simulator is harsher, as it has no slow start.

**Cause.** The feed and the file have a connection each. The feed's beats waited behind the file for over 700 ms, which ended the session, and the fetch with it. A piece that has not arrived whole is sent again.

**Fix.** Bytes of the file keep a quiet feed open.

**Failed try.** Looking for them only every 200 ms, and only once the feed was quiet. At 32 KiB/s, in bursts of 16 KiB, the replica then went from one upstream to the next, and a file of 64 s took 175.

**Cost.** If only the feed's connection dies, and silently, the replica notices once the file has arrived. An upstream that dies in a transfer can be left up to 50 ms later.

**Test.** `TestASwapEndsOnceItsLinkCarriesMoreThanTheWrites` failed without the fix. `TestAReadReplicaKeepsItsUpstreamThroughAVerySlowTransfer` has the slower link.
