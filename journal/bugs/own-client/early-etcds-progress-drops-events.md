# Pointed at an early etcd 3.5, the client dropped events

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** A watch through the proxy got 8,000 to 9,000 of 20,000 events from etcd 3.5.0, with no error.

**Cause.** That etcd answers a request for progress with its newest revision while a watcher is catching up. The client asks by itself, believed the answer, and dropped the events up to it.

**Fix.** A stream's progress counts only from Swapline, or from a server whose `Status` names 3.4.31, 3.5.13 or later.

**Cost, and what lost.** One `Status` for each connection to another server. On an early etcd, `Mirror.Sync` waits for the next event.

**Test.** `TestProgressCountsOnlyFromAnEtcdThatIsKnownToBeSound` failed without the fix.
