# Deleting under the space alarm raised the bytes in use

**Status:** fixed.

**Found by** a model-run test of storage.

**How it showed.** With three voters and keys of 200 bytes, a deletion of everything took the bytes in use from 101% of the quota to as much as 122%, and the alarm stayed.

**Cause and fix.** Two bugs together: [the newest deletions could not be compacted](space-alarm-stays-on-an-empty-store.md), and
[the index counted what its buffers hid](overwriting-keys-raises-space-alarm.md). The sweep's removals wait in buffers too, so the quota drains them again after it has spent a revision.

**Test.** `TestOneDeletionOfEveryKeyClearsTheSpaceAlarm` (lab/scenarios).
