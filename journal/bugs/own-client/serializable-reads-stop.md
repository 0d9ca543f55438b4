# Without a majority, serializable reads stopped after a move

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** The proxy answered none of ten, while both survivors answered all.

**Cause.** At a new replica they are sent as linearizable ones until one succeeds, since a change of rights has no revision to compare.

**Fix.** While calls that need a majority fail, the request goes as it is, and its revision is checked. A denial or a change of rights that a caller was shown is dated by the next call that needs a majority. Until then, and for lists of members, the old rule holds.

**Cost, and what lost.** None. Staying at the old replica lost, as it does not help if that one has died.

**Test.** `TestSerializableReadsGoOnAfterAMoveWithNoMajority` failed without the fix.
