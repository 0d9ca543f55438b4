# Bugs found in the gRPC server

**Status:** fixed.

| Found by | Bug | Fix |
|---|---|---|
| `TestClientsThatDoNotReadStayInsideTheBudget` | Stalled clients were dropped only while the budget was overspent. Shedding held the total just under it, so they kept nearly all of it for good. | Drop them until half of the budget is free. |
| `TestClientsCannotTakeEveryFileDescriptor` | The connection cap came from the open-file limit at start-up. With the limit lowered later, clients took every descriptor. | Read the limit at each accept. |
| An overloaded benchmark run | Keep-alives waited 9 s behind unread calls, and retries fed the overload. | See `overload.md`. |
| A reconnect storm with TLS | 8,000 handshakes held up connected clients for over a second. | Only a few compute at once. |
| A busy test run | `TestClientThatDoesNotReadIsNotReadFrom` failed once at 7 MB. It read memory while its own flood was still allocating. | The flood ends first. The limit is the same. |
| `--readers 20000` | A replica that was behind forwarded each read with a goroutine and a call of its own, and held reads for up to 1.58 s. | A round's reads go together. See `crowds-of-readers.md`. |
| A trace of the slowest reads in that load | Replies of 30-48 KB shared a client's 64 KB window frame by frame, so all were late. | A reply that is nearly sent keeps its turn. |
| Read rounds counted in a profile | With 24 processors there were two pollers, each starting 500 rounds a second. | One poller. |
| `TestReadersThatStopReadingAreBounded`, on a busy machine | 574 MiB against a limit of 512. The collector's pacer sets a GOGC of up to 1,300 for a small heap, and hears late that the heap has grown. That cause is from the code and a trace of a passing run; the failure was seen once. | A soft memory limit goes with any raised GOGC. The test is unchanged. |
| Twice the load on eight cores | Refusing one-key reads made the poller's laps longer, which caused more refusals: goodput fell from 105,000 to 59,000 a second. | They are refused only after a lap of a second. See `overload.md`. |
| A trace of a restart on a third of a core | Reads waited for Go's whole run queue at each step, and a transfer kept the poller off the processor for a second at a time. | See `reads-first.md`. |
| The same, with clients that retry | One pass took every waiting read, so each round timed out behind the next pass, for as long as the retries lasted. | The poller yields within a pass. |
| The same, with TLS | Handshakes took turns in order of arrival, so all outlasted their clients and almost none finished. | The latest goes first. |
| Reading the poller | A full pass that left no socket ready did not end its lap, so the idle time after it counted as a slow lap. | An idle poller drops the lap. |
| A review | Pools were sized from `GOMAXPROCS`, which follows the load. | `cores.Most`. |
| nginx 1.22 with pooled connections | A call that is refused at its headers gets its status and a reset, and then got a second reset for the DATA frame already on its way. nginx read that as the next call's, and shunned the replica. One client alone did not show it in 150 calls; three beside four readers did. | A connection remembers the highest stream that it has reset, and ignores frames for closed streams up to it. Ignoring them on every closed stream would be simpler, but h2spec expects an error where the client closed it. h2spec passes 142 of 145, as before. |
