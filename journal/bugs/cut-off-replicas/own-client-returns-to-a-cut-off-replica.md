# Swapline's client took its watches back to a replica that was cut off

**Status:** fixed.

**Found by** the [model-made check of the promises](../../reviews/sixth-release-promises.md), in the record of a client that only watched.

**How it showed.** The client's replica stopped hearing its peers, and ends its streams after 3 s of that. The client stayed there, and got its events 5 s late, when the fault ended. None was lost.

**Cause.** A stream that is ended starts a search for another replica, and is opened again after 40 to 80 ms. If the dial took longer, that was at the same replica.
A replica that is cut off still confirms a watch. The client took that for a success, and dropped the search. The replica keeps a client that returns for twice as long, 6 s.
The record does not show the dial's time. The test shows that a dial of 200 ms is enough.

**Fix.** The confirmation of a watch no longer counts for its link, just as a serializable read does not. The benchmark's lean copy of the client has the same change.

**Not chosen.** Waiting for the search before opening the stream again would delay the events of every busy client that balancing moves.

**Cost.** A client that only watches now always moves when it is sent away, as it did before whenever its dial was quick.

**Test.** `TestAWatchLeavesACutOffReplicaThoughTheNextDialIsSlow` failed without the fix.
