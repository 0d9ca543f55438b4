# A lagging replica took in sorted lists that it had no room for

**Status:** fixed.

**Found by** a model-run test of the memory bounds, as a lead: 48 sorted lists of 250 MB took a swapping replica to 2.2 GB, against 1.4 GB without a swap.

**How it showed.** In a repeat on three cores the swapping replica reached 1,555 and 1,241 MiB, and a current one 994 MiB.

**Cause.** A helper's reply was charged only once it had arrived and been joined. So each helper could make the replica hold two more copies of a list that it then refused.

**Fix.** The reply is charged frame by frame (`peer.Network.CallWithin`), and the call is cancelled when there is no room. Relayed reads go the same way.
In two runs the swapping replica reached 1,005 and 1,027 MiB, and a current one 1,075 and 1,227 MiB.

**Cost.** A large reply now passes through its connection's share before it becomes oversize, so it can be refused when over a quarter of the pool is in use. It does not wait for room.

**Test.** `TestAForwardedReplyThatFindsNoRoomIsDroppedAsItArrives` (serve/read) failed without the fix, with 137 MiB allocated for a refused reply of 64.
