# A quiet watch fell behind compaction

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** It ended as compacted when connections lasted under 13.5 s, and behind the proxy whenever its JWT ended.

**Cause.** The timer for progress began anew with each connection. And the proxy kept what it knew to itself when it ended a stream.

**Fix.** The timer belongs to the stream. Go's client gets each watcher's progress before any error, also when the proxy stops.

**Cost, and what lost.** The proxy takes up to 200 ms longer to stop.

**Test.** `TestAQuietWatchKeepsUpThoughItsConnectionsAreShort`, `TestOnlyEtcdsGoClientHearsOfProgressBeforeItsStreamEnds` failed without the fix.
