# A machine does not heal after an exchange of volumes

**Status:** open, as a [known issue](../../../docs/known-issues.md#two-voters-exchange-volumes-and-one-volume-is-lost).

**Open.** **Found by** a model-run test of the operator's tools.

**How it shows.** Two voters run on each other's volumes, and each warns that it is listed elsewhere. One machine is then emptied. It is refused for as long as it runs, and the cluster is a voter short. No data is lost.

**Cause.** An empty disk takes the place of the member that is listed at its address. That member runs on the other machine, and the one that was lost is listed there.

**Why it is not fixed.** Giving the applicant the lost member's place would break the promise that only the holder of a member's address can take its place.
Relisting a member at the address that it advertises would undo a `member update` that comes before the move. That was not built. The refusal now says what to do.

**A failed try.** The first was built in its narrowest form: the applicant got an absent member's place only if the member that is listed at its own address answered at the absent one's.
The machine then healed in three runs of three. But the leader cannot tell a lost volume from one on its way. With one volume moved and the other in transit,
the vacated machine started empty and replaced a voter whose disk was whole, and whose address it had never held. So the change was dropped.

**Test.** `TestMachineHealsAfterItHasExchangedVolumesWithAnother` is expected to fail. It also shows that the cluster heals once the remaining volume is put back.
