# Review of the guard and the live migration

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A model that wrote none of it read the guard, the log of calls, the [live migration](../decisions/operations/live-migration.md) and the settable request limits.
It then followed the manual with etcd 3.5 and 3.7: three members, mutual TLS, users by certificate, a watch, a lease of 4 s, a transaction of 900 puts and, on 3.5, values of 9 MB.
Writes paused for 27 and 37 ms, and none was lost.

Each of these has a test that failed first.

| Found | Cause | Now |
|---|---|---|
| A right that etcd had revoked worked for as long as roles kept changing | Reading users call by call needs a moment with no change, and the snapshot waited for that | The snapshot is fetched once a change is seen |
| After authentication was turned on at etcd, a mirror with no login showed new keys to anyone | etcd lets an open watch go on, while it denies the calls that copy rights | The watch ends at the first denial. It asks every 500 ms |
| Changing root's password through Swapline stopped all writes and keep-alives | That was the migration's own login | Refused until the cut, as is turning authentication on |
| `leases hold`, quotas and caps on leases were accepted before the cut, and did nothing | etcd decides | Refused until the cut |
| A lock's waiter that gave up under a rate limit stayed in the queue | The guard refused the removal of its key | That write goes past the guard |

The first fix passed its test only after 7 to 17 s. A call that a change of users overtook led to a login, and etcd finishes none while its users keep changing. Such a call is now just sent again, unless the token is a JWT.

By hand: `migrate status --wait` failed at once on replicas that were still starting. And with authentication on, the manual's `curl` did not freeze the store for the way back, and the next command went on.

`TestPromisesHoldThroughAMigrationWithCrashes` failed once: two leases ended early, about when a paused member of etcd resumed. etcd's logs of that moment were not kept.
But etcd 3.7 alone does the same: a leader that resumed after 3.5 s revoked a lease that its successor had renewed, in 6 of 56 tries. It takes one fresh tick as proof that it still leads.
So the test now kills a paused leader of etcd, and resumes only followers.

Read, with nothing found: refusals by a lagging replica or after a grant, a refusal of a write that took effect, secrets or markup in the log, `top` and the page, the order of fence and cut, and reads through read replicas.

Left as it is: the mirror authorises, so a right revoked on etcd itself lasts until it is copied. A migration that logs in by certificate does not keep that user from being deleted.
Fairness also costs an honest user some latency where commits are slow. In the gate's model, with room to spare and a second user, a steady 6,000 writes a second were never refused and kept their median.
Their 99th percentile was 2 ms with commits of 2 ms, 33 with 15, 66 with 30, and 164 with 80. At 1,000 a second and 80 ms it was 197.
