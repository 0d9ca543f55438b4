# Bugs found in the gRPC server

| Found by | Bug | Fix |
|---|---|---|
| `TestClientsThatDoNotReadStayInsideTheBudget` | Stalled clients were dropped only while the budget was overspent. Shedding held the total just under it, so they kept nearly all of it for good. | Drop them until half of the budget is free. |
| `TestClientsCannotTakeEveryFileDescriptor` | The connection cap came from the open-file limit at start-up. With the limit lowered later, clients took every descriptor. | Read the limit at each accept. |
