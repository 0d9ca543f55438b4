# One slow reader of a sorted list had all others refused

**Found by** a model-run test of the memory bounds.

**How it showed.** While one client took 25 s over a sorted list of 50 MB, 23 of another's 26 such lists were refused.

**Cause.** A reply that is built whole claims twice its size, which made it oversize. It kept the one place for that until its last byte had left.

**Fix.** Once it is encoded, a reply that fits its connection's share of the pool moves there and frees the place. So does a reply to a peer.

**Not chosen.** Counting oversize replies by their bytes would let several gigabytes be held, where one reply was.

**Left.** A reply of over about 140 MB does not fit, and keeps the place while it is read. `TestAnUnreadReplyTooLargeForThePoolKeepsNoOtherWaiting` shows that.
A second place for unread replies was weighed and not built. It would raise the peak by a whole reply, and a second slow list would block the others as before.
The cure is to keep only a sorted list's order, and read its values from a pinned view as the client takes them. That was not tried.

**Cost.** Such replies now count in `grpc_server_queued_bytes`, and towards the half at which stalled clients go.

**Test.** `TestAnUnreadReplyThatFitsThePoolLeavesTheOversizePlace` failed without the fix.
