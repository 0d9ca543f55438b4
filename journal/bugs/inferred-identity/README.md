# Inferred identity

**What these bugs share.** A starting replica inferred which store it belonged to from names, addresses, tokens and silence. An empty disk looks like a first start, and a reused address looks like the old store. So replicas bootstrapped a second cluster, or joined or stopped the wrong one.

**What answers them today.** The [store ID](../../decisions/membership/store-id.md) names the store, `swapline init` bootstraps it once, and one function decides every start. Stores with no ID keep the older guards.

| Entry | About | Status |
|---|---|---|
| [absent-replica-contests-a-reused-machine](absent-replica-contests-a-reused-machine.md) | A replica that missed a removal stopped the store that had reused the machine | open in part |
| [accepted-empty-disks-found-an-empty-cluster](accepted-empty-disks-found-an-empty-cluster.md) | Accepted disks that were all empty founded an empty cluster | fixed |
| [blank-file-restores-an-empty-store](blank-file-restores-an-empty-store.md) | Restoring a blank storage file founded an empty store | fixed |
| [cloned-blank-disks-share-an-id](cloned-blank-disks-share-an-id.md) | Blank disks from one image shared an ID | fixed |
| [empty-host-joins-another-store](empty-host-joins-another-store.md) | Under `swapline host`, an empty disk joined another store | fixed |
| [failed-restore-then-empty-store](failed-restore-then-empty-store.md) | A start after a failed restore founded an empty store | fixed |
| [host-ignores-a-restore-into-its-directory](host-ignores-a-restore-into-its-directory.md) | Hosts founded an empty store beside a restored backup | fixed |
| [host-url-moves-to-another-cluster](host-url-moves-to-another-cluster.md) | A change of layout put another cluster behind a URL | fixed |
| [killed-restore-then-empty-store](killed-restore-then-empty-store.md) | A start after an interrupted restore founded an empty store | fixed |
| [new-store-founder-joins-another-cluster](new-store-founder-joins-another-cluster.md) | The founder of a new store became a voter of another | fixed |
| [read-replica-deletes-the-last-copy](read-replica-deletes-the-last-copy.md) | A read replica deleted the last copy of the data | fixed |
| [read-replica-follows-another-store](read-replica-follows-another-store.md) | A read replica answered from an unrelated store | fixed |
| [read-replica-stays-after-a-rollback](read-replica-stays-after-a-rollback.md) | A read replica did not follow a restore to the first release | replaced |
| [read-replica-with-retired-seeds-misses-a-restore](read-replica-with-retired-seeds-misses-a-restore.md) | A read replica with retired seeds never found a restored cluster | fixed |
| [reader-misses-restore-without-founders](reader-misses-restore-without-founders.md) | A read replica missed a restore whose founders had all been replaced | fixed |
| [replaced-founders-found-a-second-cluster](replaced-founders-found-a-second-cluster.md) | Removed founders helped one emptied disk to found a second cluster | fixed |
| [restore-founds-one-cluster-per-voter](restore-founds-one-cluster-per-voter.md) | Restored voters each founded a cluster of their own | fixed |
| [restored-founder-leaves-older-builds-behind](restored-founder-leaves-older-builds-behind.md) | A restored founder founded a cluster that older builds could not join | fixed |
| [silent-peer-url](silent-peer-url.md) | A wiped founder with a silent peer URL founded a second cluster | fixed |
| [start-before-the-mount-blocks-the-bootstrap](start-before-the-mount-blocks-the-bootstrap.md) | A start before the volume was mounted blocked the first bootstrap | fixed |
| [switch-doubts-a-copied-standby](switch-doubts-a-copied-standby.md) | A switch made a standby that began as a copy give up its disks | fixed |
| [two-reused-addresses-join-another-store](two-reused-addresses-join-another-store.md) | Empty disks joined a store that had lost two of their addresses | fixed |
| [unmounted-volume-hides-its-note](unmounted-volume-hides-its-note.md) | An unmounted volume hid its own note | fixed |
| [unmounted-volumes-found-an-empty-store](unmounted-volumes-found-an-empty-store.md) | Voters whose volumes were not mounted founded an empty store | open in part |
| [voters-restored-alone-found-a-cluster-each](voters-restored-alone-found-a-cluster-each.md) | Voters that were each restored alone founded a cluster each | fixed |
| [wiped-deciding-founder-founds-twice](wiped-deciding-founder-founds-twice.md) | A deciding founder that was wiped at once founded twice | fixed |
| [wiped-founders-found-again](wiped-founders-found-again.md) | An empty cluster went on beside voters that had the data | open in part |
| [wiped-founders-hear-no-survivor](wiped-founders-hear-no-survivor.md) | Wiped founders that hear no survivor found an empty store | open |
| [wiped-founders-ignore-a-read-replica](wiped-founders-ignore-a-read-replica.md) | Wiped founders founded an empty store beside a read replica with the data | fixed |
| [wiped-minority-is-spared-during-an-upgrade](wiped-minority-is-spared-during-an-upgrade.md) | A wiped first voter that founded again during an upgrade was never contested | replaced |
| [wiped-voter-joins-another-cluster](wiped-voter-joins-another-cluster.md) | An emptied voter healed into another store | fixed |
| [wrong-address-contests-another-store](wrong-address-contests-another-store.md) | A wrong address in one store stopped another | open in part |
| [blank-read-replica-keeps-to-a-gone-cluster](blank-read-replica-keeps-to-a-gone-cluster.md) | A read replica that never had a file kept to a cluster that was gone | fixed |
| [emptied-heir-joins-another-store](emptied-heir-joins-another-store.md) | A voter that came by a replacement joined another store after losing its disk | open in part |
| [emptied-heir-ignores-its-invitation](emptied-heir-ignores-its-invitation.md) | A voter that came by a replacement stayed out on an empty disk | fixed |
| [replaced-voter-cannot-start-after-a-restore](replaced-voter-cannot-start-after-a-restore.md) | A replaced voter exited at every start after it had followed a restore | fixed |
