# A read replica's transfer started again at each break

**Status:** fixed.

**Found by** a model-run test of the storage.

**How it showed.** Over a link that broke every 4 s, 60 MB never arrived, though the link carried 280 MB.

**Cause.** Each search drew an upstream at random, and only the same donor can resume. That donor also let go of its log with the feed, and then wanted to send a newer file.

**Fix.** Before it takes a file from another, the replica asks its last donor. A donor holds its log for every file that can still be resumed.

**Not chosen.** Asking the last donor first. If the link came back between that question and the next, another would have won.

**Cost.** The other upstream counts as busy for a round trip or two.

**Test.** `TestAReadReplicasTransferGoesOnAfterItsLinkBreaks` failed without the fix.
