# `accept` ignored a read replica of the cluster that its disk was restored from

**Status:** fixed.

**Found by** a model-run review, as a lead.

**How it showed.** A backup was restored on one voter as a trial, and the other two went on with a read replica. Their disks were then lost. The accepted voters heard the read replica, and started from the trial's data without a word.

**Cause.** Any claim from the cluster that a disk descends from was dropped, on the guess that the restore had ended that cluster.

**Fix.** Such a claim is dropped only if the backup had all of its entries, or the operator gives that replica up. It need not be stopped for that, as it may serve a store that lives on.
Comparing the times of epochs was turned down: a cluster can go on under one leader.

**Cost.** A read replica that has missed a restore, and was ahead of the backup, holds up a later `accept` until it is given up.

**Test.** `TestFoundersHearAReadReplicaOfAClusterThatWentOnAfterTheirRestore` (lab/scenarios).
