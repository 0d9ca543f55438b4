# A stopped revert could not be finished once its history was compacted

**Status:** fixed, but for keys to recreate after a compaction past `--seen`.

**Found by** a model-run reading of the manual against the code.

**How it showed.** A revert that had stopped printed the flags that finish it. With five minutes of history, `--to` was soon compacted, and the prefix stayed half reverted.

**Cause.** Each run read the old values from the store's history.

**Fix.** With `--yes`, the command first saves its changes in the user's cache directory, under a name made of the cluster, the prefix and both revisions. The same flags find that file. It is deleted once the revert has finished.
The condition on each write already needed no history for a key that exists. One absent key that it cannot judge now stops no other.

**What is left.** Once a compaction passes `--seen`, a key that was absent then and is absent now may have been created and deleted in between. No trace of that is left, and to recreate it could undo a later deletion. Such keys are listed, and the command fails unless the operator adds `--recreate-anyway`.
Only holding back compactions would keep the trace, and a client's compaction cannot be refused.

**A try that failed.** At first the file was deleted after such a failure. A model-run test showed that it was by then the only copy of 1,824 values. It now stays whenever another run could do more.

**Cost.** The first write waits for the whole listing. The old values lie unencrypted on the operator's machine meanwhile. With no room for them, the revert says so and runs as before.

**Tests.** `TestARevertThatWasKilledIsFinishedAfterACompaction`. `TestARevertRecreatesAKeyAfterACompactionPastWhatItHasSeen` is expected to fail.
