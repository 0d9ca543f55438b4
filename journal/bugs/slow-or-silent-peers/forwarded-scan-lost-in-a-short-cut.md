# A short cut ended forwarded scans as compacted

**Status:** fixed.

**Found by** a model-run test of the memory bounds.

**How it showed.** A swapping replica's link was down for 2 s after a compaction. Most of its scans failed, though their peers still held their state.

**Cause.** After one failed call a scan told its peer to let go, and took the next replica's "compacted" as final.

**Fix.** It asks that peer again between tries, for the 5 s that it looks for a source, and lets it go only once it has gone on elsewhere.

That passed the new test, and the first case still lost 1 and 4 of 6 scans in two of three runs. The peer also dropped its pin when a call was cancelled, as one is that arrives just before its connection
closes, and after the last piece, whose reply can be lost. It now keeps the pin of a scan that is under way until it is told, or for its 2 minutes.

**Cost.** If that peer is really gone and the state is compacted, the error comes 5 s later. A forwarded scan of several pieces ends with one more call. One from the second release leaves its pin for the 2 minutes.

**Tests.** `TestForwardedScanGoesOnFromItsPeerAfterAShortCut` and `TestAPeersPinOutlastsACancelledCall` each failed without their half.
