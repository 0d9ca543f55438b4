# The advice for a disk from before the cut dropped all later writes

**Status:** fixed.

**Found by** a model-run test of the operator's tools. A voter was down during a migration's cut, and was the only one to survive. `accept` refused its disk, and advised a restore with `--etcd-is-gone`.
That left out every write since the cut, though a read replica had them.

**Cause.** The message took "this disk has no cut" for "there was no cut".

**Fix.** It says first what to do if the cut has been made, and gives the other two ways only for the case that it has not. No command can tell by itself: the disk ends before the cut, and a restore runs offline.

**Test.** `TestAMirrorBecomesAStoreOnlyOnceEtcdIsGone` checks only the wording. The script that found this follows the old advice whatever is printed, and so still loses the writes.
