# A Campaign call that arrived after its retry made that fail

**Status:** the fix below has been [replaced](displaced-call-wrote-its-key-again.md). From cluster version 5, [the retry keeps its place](overtaken-retry-is-aborted.md).

**Found by** a model-run test of earlier fixes to locks.

**How it showed.** The client's link to one replica was slow. The retry at another lost its key, and later got `election: not leader`.

**Cause.** A withdrawal takes the calls that came before its own for dead ones that it has replaced. The order of arrival need not be the client's.

**Fix.** The state remembers the calls whose key went in that way, among the last 1,024 that it has barred. One that still waits finds that out, and queues again.

**Cost.** The retry loses its place in the queue. Leaving the key would keep it, but also the key of a waiter that asked again and then gave up.

**Test.** `TestACampaignWhoseKeyIsTakenBackWritesNoKeyAgain`.
