# The founder of a new store became a voter of another

**Status:** fixed.

**Found by** a model-run test of membership.

**How it showed.** A store of one replica, with its own name, list and token, was started at the address of another store's dead member. It took that place, and clearing the new store cleared the old.

**Cause.** An invitation was followed whatever the settings said, as in [the emptied voter's case](wiped-voter-joins-another-cluster.md).

**Fix.** The same. The replica stays out, and its log names the cluster and the settings.

**Not chosen.** Founding in spite of the invitation: a voter that was started with wrong flags would then found beside its own cluster.

**Cost.** The operator removes the address from the old store, and empties the new one's directory, which remembers the call.

**Tests.** `TestBlankDiskJoinsOnlyTheClusterThatItsSettingsDescribe` failed without the fix.
