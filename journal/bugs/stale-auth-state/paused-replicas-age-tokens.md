# Each replica that was paused in an outage aged tokens by a quarter of their TTL

**Status:** fixed.

**Found by** a model-run test of the clients.

**How it showed.** Three running voters were cut off from each other for a little over the token TTL, and four read replicas were paused meanwhile. A token from
just before the outage had ended after it, in 3 runs of 3. Without the pause it had not, in 3 of 3.

**Cause.** A replica carries the token clock at most a quarter of the TTL past its file. One that was paused inside a report next read its clock after the outage,
when its file already had another replica's quarter, and added its own.

**Fix.** The quarter counts from the file as it was at the previous reading.

**Cost.** None measured. By reading, a report that takes nearly a quarter of the TTL can lose the clock a twentieth more, so an idle token then lasts that much longer.

**Test.** `TestReplicasThatArePausedInAnOutageEndNoToken` failed in 5 runs of 5 without the fix, and passed in 5 of 5 with it.

A model-run test of the fix confirmed that its test fails without it, and ran it on two busy cores.
