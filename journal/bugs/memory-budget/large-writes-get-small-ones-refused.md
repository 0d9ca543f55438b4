# A flood of large writes got small ones refused

**Status:** fixed. What remained went with [the clusters below version 5](../../decisions/operations/serve-from-version-5.md).

**Found by** a model-run test of disks and memory.

**How it showed.** With a heap of 128 MiB, one connection kept 1,500 puts of 30 KB in progress, or 3,000 of 10 KB. Up to 1% of another connection's puts of one byte
got `too many requests`, in five runs of six, with one voter or three. With 60 writers none did.

**Cause.** All unanswered writes were charged to one account. Once it held as much as it left free, the next write was refused, whatever its size.

**Fix.** Writes of up to about 7 KiB have an account of their own. Three such runs then had no small put refused.

**Cost.** If both classes flood, unanswered writes can hold three quarters of the pool, where they held half. The pool's size is the same.

**Test.** `TestLargeWaitingWritesGetNoSmallOneRefused` failed without the fix.

**Left.** Clients still share each account. One with 14,000 small transactions in progress, each with a reply of 60 KB, got another's puts refused in five runs of twelve, with the fix or without.
`TestAFloodOfSmallWritesGetsNoOtherClientsRefused` was left to fail. An account for each client was not tried: a forwarded batch does not say whose its writes are.
The process reached up to 259 MB in those runs, which were not made under a cgroup limit.

**A model-run test of the fix** flooded both classes at once, with a heap of 128 MiB, three times with the fix and three without. No read, keep-alive or watch of another client failed, and every charge was returned.
The process peaked at 147 to 149 MiB in all six. That client's small puts were still refused at times: 4 to 7 a run, and 9 to 12 without the fix.

**Later.** Each connection now borrows from its class, and must leave the class as much room as it has borrowed. An account for each connection was rejected, since
a thousand of them would together take the whole pool from reads. One for each forwarding peer would still have refused that peer's other clients. So the stamp says whether a write's
client is heavy, and all heavy writes are one borrower at the next hop. A forwarded write also weighs less there, as it holds no call. With a flood on a connection to each of five replicas,
the test's other clients have no write refused. Before cluster version 4 there are no stamps, and a flood through followers can still fill the leader's share.
