# One slow reader of a sorted list had all others refused

**Status:** fixed.

**Found by** a model-run test of the memory bounds.

**How it showed.** While one client took 25 s over a sorted list of 50 MB, 23 of another's 26 such lists were refused.

**Cause.** A reply that is built whole claims twice its size, which made it oversize. It kept the one place for that until its last byte had left.

**Fix.** Once it is encoded, a reply that fits its connection's share of the pool moves there and frees the place. So does a reply to a peer.

**Not chosen.** Counting oversize replies by their bytes would let several gigabytes be held, where one reply was.

**Later.** A reply of over about 140 MB did not fit, and kept the place while it was read. It is now written to an unnamed file and sent from there, which frees the place.
A second place for unread replies would have raised the peak by a whole reply, and a second slow list would have blocked the others as before.
Keeping only a sorted list's order, and reading its values from a pinned view, would have left out transactions and every reply that a peer gave. Neither was built.
On a disk with under five times the room of such replies, one keeps the place as it did. `TestAnUnreadReplyTooLargeForThePoolKeepsNoOtherWaiting` failed without the file.

**Cost.** Such replies now count in `grpc_server_queued_bytes`, and towards the half at which stalled clients go.

**Test.** `TestAnUnreadReplyThatFitsThePoolLeavesTheOversizePlace` failed without the fix.
