# A rehearsal's data was restored as production's

**Status:** fixed.

**Found by** a model-run test of the restore runbook.

**How it showed.** A rehearsal ran with production's settings, so it shipped to the same prefix. A later restore to a time gave the rehearsal's writes, with no warning.

**Cause.** Only a revision was checked for being in two eras. The shipper never looked at whose files were there, and the chart had one value for the source and the target.

**Fix.** A time that two eras cover is refused, with a file's name for each. A restore prints its cluster, and `history` fails if its list mixes two that ran together. The chart has `restore.bucket`.
The shipper refuses a prefix to which another cluster has shipped since its own began (`archive/rival.go`). An empty object, `0-claim-TURN-CLUSTER-TIME`, says who holds the prefix.
If a cluster came in while the holder shipped nothing, and that returns, nothing says which is the real store. Both then ship and complain, and their shared times are refused.

**A try that failed.** At first the cluster with the earlier first file won. A model-run test of that fix showed two ways to stop production: pruning made a rehearsal the earlier one, and a lost site that booted again ousted its successor.
The second try refused a holder that had no files from its successor's start. That stopped production for good after a rehearsal in an outage of its archiver.

**Options that lost.** To refuse only while the other cluster is active would let a rehearsal take over just when production is lost. To refuse any other cluster's files would stop the shipping after every real restore.

**What is left.** The shipper reads only names, so it goes by their dates. A rehearsal that starts while production's shipper is down is taken for its successor until that returns, so [a restore asks](rehearsal-passes-for-a-successor.md).

**Cost.** A cluster with a new directory waits until the last one's files are a minute old.

**Tests.** `TestATimeThatTwoClustersCoverIsRefused`, `TestAClusterShipsNothingToAPrefixThatAnotherIsUsing`, `TestBothShipIfAClusterBeganWhileOnlyTheFirstsShipperWasDown`, `TestAClusterThatReturnsDoesNotOustItsSuccessor`, `TestPruningGivesNoRehearsalThePrefix`, and for the other side `TestAClusterGoesOnFromOneThatHadStopped`.
