# An applied write was called refused over its reply's size

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** A deletion with previous values was over the caller's `MaxCallRecvMsgSize`. The keys were gone, and `OutcomeUnknown` was false.

**Cause.** The client took every code but a few for a replica's refusal. gRPC makes errors with the same codes.

**Fix.** A replica marks each refusal that had no effect with a trailer, in one place (`clientwire.MarkRefusal`), and says in its health check that it does. At such a replica only the mark rules a copy out. Release 6 and etcd send none, so there the status still decides, less what gRPC itself makes.

**Cost, and what lost.** A trailer on each refusal. `OutcomeUnknown` must still go by code and text, since etcd's client keeps nothing else of an error. The replica's refusal of a request that is too large to be read has gRPC's words, and so counts as unknown. Taking only a response with no headers for a refusal lost: servers that run gRPC under `net/http` send headers with each.

**Test.** `TestAWriteIsNotCalledRefusedOverTheSizeOfItsReply`, `TestOnlyTheMarkRulesOutAWriteAtAReplicaThatSendsIt` failed without the fix.
