# One refused watch had a Node client's quiet watches cancelled

**Status:** fixed.

**Found by** a model-run test of the clients, with npm's `etcd3`.

**How it showed.** A refused or revoked watch ended the stream, as it must for that client. Its other watch resumed from its last header, which had been compacted.

**Cause.** Only Go's client was thought to resume, so only it got progress first.

**Fix.** Every watcher that asked for progress gets it before a refusal, a lost permission or a stop ends its stream. That client always asks.

**Not chosen.** Sending it unasked to every client. Python's hands such a response to its caller, and loses its watches anyway.

**Cost.** None.

**Test.** `TestRefusalLeavesNodesQuietWatchAbleToResume` failed without the fix. Its watches now ask for progress, as the real client's do.
