# `accept` picked a side of a rollback

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** Two of three voters were reverted in place, and took a write while the third was down. One of them was then lost, and every directory was accepted.
In three runs of four the cluster was founded from the third voter's abandoned history, without that write. In the other it lacked the writes from before the revert. Nothing warned of either.

**Cause.** Ranking took it that committed entries agree, and compared only the ends of the logs.

**Fix.** An accepted disk notes where its committed terms begin and end. If no one log can have both disks' entries, the founders found nothing, and name both.

**Cost.** The operator must choose.

**What is left.** Histories that share a term, as earlier releases can make, look like one. A damaged log gives only the terms after the damage, and one disk may not have saved that its new entries were committed.
Several disks in one directory were [a bug of their own](accept-picks-a-side-of-a-rollback-in-one-directory.md).

**Test.** `TestAcceptedDisksFromBothSidesOfARollbackFoundNothing` failed without the fix.

A model-run test of the fix lost the majority twice in each of 36 clusters, after kills, pauses, wipes and upgrades under load. No founding was refused.
