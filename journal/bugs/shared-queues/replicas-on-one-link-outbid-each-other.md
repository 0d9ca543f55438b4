# Replicas that shared a link outbid each other, and reads failed

**Status:** fixed.

**Found by** a model-run [search for the next limit](../../measurements/large-values-on-a-slow-link.md). Three replicas shared 200 Mbit/s, and 350 watchers had more events than that carries.

**How it showed.** The link's queue stood at its limit of 110 ms, and dropped 27,000 packets in 15 s. 70 of 877 reads of one key failed, and clients that were reading were disconnected as stalled. One replica alone kept 8 ms.

**Cause.** The window took silence to mean that its clients were gone, since a full link keeps delivering. It then forgot its writes, and doubled. But a replica's few writes come back together, and it hears nothing while its neighbours' pass.
So one doubled, which lengthened the others' silence, and they doubled too. [An earlier fix](../memory-budget/link-window-doubles-without-end.md) had allowed only for the replica's own bytes.

**Fix.** The rule is deleted, with that fix. Probes already pass the writes of clients that are gone. What nothing has passed in 250 ms is forgotten, and the window stays as it is.
The same run then kept 26 ms of queue, dropped no packet, failed no read and disconnected nobody. Its watchers got 181 MB, where they had got 96.

**Cost.** When 300 watchers vanished at once, another was up to 90, 120 and 170 ms behind in three runs, against 90, 90 and 110.

**Test.** `TestReplicasThatShareALinkDoNotOutbidEachOther`.
