# Bugs found in the gRPC server

| Found by | Bug | Fix |
|---|---|---|
| `TestClientsThatDoNotReadStayInsideTheBudget` | Stalled clients were dropped only while the budget was overspent. Shedding held the total just under it, so they kept nearly all of it for good. | Drop them until half of the budget is free. |
| `TestClientsCannotTakeEveryFileDescriptor` | The connection cap came from the open-file limit at start-up. With the limit lowered later, clients took every descriptor. | Read the limit at each accept. |
| An overloaded benchmark run | Keep-alives waited 9 s behind unread calls, and retries fed the overload. | See `overload.md`. |
| A reconnect storm with TLS | 8,000 handshakes held up connected clients for over a second. | Only a few compute at once. |
| A busy test run | `TestClientThatDoesNotReadIsNotReadFrom` failed once at 7 MB. It read memory while its own flood was still allocating. | The flood ends first. The limit is the same. |
