# One lease that a Go client might not renew cost it its others

**Status:** fixed.

**Found by** a model-run test of leases, which lost 1 of 10. In the rerun, root attached a key to one user's lease of 30 s that the user could not write. That client lost 8 of its 10 other leases, of 5 s. On etcd 3.7.4 it lost 3. With all TTLs at 10 s it lost none on Swapline. Each is one run.

**Cause.** A denial ends the stream, and with it the answers behind it. The Go client sends the denied keep-alive again on each new stream until that lease's TTL is over, in a map's order. A lease that kept coming after it got no answer.

**Fix.** For that client, which matches answers by ID, a denial goes to the back of the stream's queue once. Other clients get their answers in order, as before.

**Cost.** Each denied keep-alive that has arrived takes a linearizable read before the stream ends, where only the first did.

**Test.** `TestADeniedKeepAliveLetsAGoClientsOthersPass`. Three reruns of the case, one with leases of 3 s, lost none.
