# A revert wrote keys a second time, over later deletions

**Status:** replaced by [a condition that sees deletions](../../decisions/operations/unchanged-since.md).

**Found by** a model-run test of the operator's tools. A worker deleted each item of a queue as `swapline revert` put it back, and a follower was killed.
Up to a few hundred items came back again, and the command reported none as skipped.

**Cause.** A missing key was recreated on the condition `mod_revision == 0`, which holds again after a deletion. The transaction was repeated after any unknown outcome.
The same condition put back a key that was created before the command and deleted during it.

**Fix.** One watch from `--seen` stays open for the whole run (`laterChanges`), and no key that it has seen is written.
After an unknown outcome the command commits a write that does nothing, waits until the watch has passed its revision, and sends only the untouched keys.
A read would not do for that, since it can pass a try that is in the log and not yet committed.
A replica that hangs with a key to recreate is no longer passed over after 10 s, as it could wake and write after the second try. The command waits a minute and stops.

**Test.** `TestRevertKeepsADeletionThatFollowsALostReply`.

**Cost.** The command receives the prefix's later values, its own too. A hung endpoint stops it where it used to slow it.
A key that it put back with a lost reply, and that a client then deleted, is listed as skipped.

**What is left,** by reading. etcd's API has no condition on a deleted key. So a key that is created and deleted within the watch's delay is still put back.
A try that a replica has answered with a time-out, and that enters the log only after the second try and a client's deletion, would be too.
