# One large event filled the budget, and its watchers' leases ended

**Status:** fixed.

**Found by** a model-run test of the limits on release 6: one put of 1 MB to 8,000 watchers over 1 Gbit/s.

**Cause.** Each stream was charged for the 64 KiB of the event that it had queued, though the watches' ledger had paid for the one copy. A connection over its share was then refused every call, keep-alives too. With the pool spent, healthy readers were also dropped as stalled.

**Fix.** A part that is lent costs its connection a token of 256 bytes, which still shows a stall (`SendSharedPart`). Queued events no longer count when a connection's other calls are judged (`affordsCall`).

| One run each, on four shared cores | Leases ended, of 200 | Reads that failed | Held for clients |
|---|---|---|---|
| Release 6 | 26 | 469 of 913 | 559 MiB |
| Fixed | 0 | 0 of 1,983 | 3 MiB |

That run was lucky. Six later ones lost 3 to 28 leases, for [a second cause](link-window-doubles-without-end.md).

**Left as it was.** The test for a stall still ignores what the link allowed. It acts only once half of the pool is in use.

**Tests:** `TestAnEventThatManyStreamsShareIsNotChargedToEach`, `TestQueuedEventsCostTheirConnectionNoCall`.
