# An empty cluster went on beside voters that had the data

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md).

**Found by** a model-run test of membership. The documents admitted it.

**How it showed.** Three founders of five voters were emptied, and started 3 s before the other two. They denied a saved key and took writes, also once those two ran again.

**Cause.** The founders' state was that of a first start. The survivors' dials then failed in the handshake, and nobody acted on that.

**Fix.** A member that finds another cluster at a member's address asks how it was founded (`join/contest.go`). It contests one that was founded empty, by a founder with the name and address
of one of its own members, unless their tokens differ or it is itself at one of that cluster's addresses. It tells every member of that cluster. Each marks its disk, and refuses
clients until it is restarted and hears no survivor. Nothing is deleted.

**Not chosen.** Resuming when the survivor falls silent: its restart would bring the wrong answers back. Asking for most of the members to match: after replacements a survivor may list only one founder.
Letting a disk at a founder's own address contest: one stale volume would stop a store that was rebuilt on purpose. A read replica [has stricter rules](wiped-founders-ignore-a-read-replica.md).

**Cost.** A forgotten voter stops a store that was rebuilt under its peers' names and token, until it is stopped and they are restarted. Clusters that an earlier release founded are not contested.
Until a survivor calls, the empty cluster answers. [No fix is possible for that](wiped-founders-hear-no-survivor.md).

**Tests.** `TestEmptyClusterStopsAnsweringOnceItHearsASurvivor` failed without the fix. `TestOldDiskStopsNoClusterThatItIsNotASurvivorOf` has the limits. `TestWipedFoundersThatHearNoSurvivorDenyNothing` is expected to fail.
