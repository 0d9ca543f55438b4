# A keep-alive's header was below what its replica had shown

**Status:** fixed.

**Found by** a model-run check of recorded requests, which saw it 26 times in 300 s of kills and power cuts.

**How it showed.** A voter that had acknowledged a write at revision 786 was restarted, and renewed a lease at 385. And a follower that had answered a read at 404 told of an ended lease at 403.

**Cause.** After a start a replica does not know what it has shown, and used its old file's revision. For an ended lease it used the log's, or a forecast's, which is that of the leader's file.

**Fix.** The header is never below the replica's own revision. Until it has caught up, it is not below the log's either. [One gap is left](../long-commands/forecast-header-after-a-restart.md).

**Cost.** None.

**Tests.** `TestKeepAliveForAnEndedLeaseIsNotBelowWhatItsReplicaHasShown` failed without the fix. `TestKeepAliveAfterARestartIsNoOlderThanWhatTheReplicaHadShown` came with the find, as a known bug.
