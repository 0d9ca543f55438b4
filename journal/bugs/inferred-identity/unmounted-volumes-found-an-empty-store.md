# Voters whose volumes were not mounted founded an empty store

**Status:** open in part.

**Found by** a model-run reading of the known limits.

**How it showed.** A voter with `--initial-cluster-state new` and no store ID started without its volume. It founded an empty store, and denied a saved key.

**Cause.** Only the data directory knew of the store, though the counter's directory outlasts the volume.

**Fix.** A note beside the counter says which device has a data directory that is in use. An empty directory on another device founds nothing by itself, and says why. It still joins a cluster, and can be restored, accepted or given to `swapline init`.

**Cost.** One small file. To start afresh on a new volume, an operator deletes it.

**Left.** A reboot takes the note, unless `--counter-dir` is set. The machine then equals a new one, where `new` must found a store, as kubeadm and Helm charts rely on. A directory that was emptied on the same volume founds one too, since that is how users of etcd start afresh.

Two more ideas change no input. To found only where `new` is given outright would refuse kubeadm's first member, which leaves the flag out, and spare no chart that gives it. To fail `status --check` without a store ID is a warning, and would fail every such installation.

**Tests.** `TestVoterWhoseVolumeIsNotMountedFoundsNoEmptyStore` (lab/scenarios). `TestWipedFoundersThatHearNoSurvivorDenyNothing` is still expected to fail.
