# An unmounted volume hid its own note

**Status:** fixed.

**Found by** a model-run test of [the fix for unmounted volumes](unmounted-volumes-found-an-empty-store.md).

**How it showed.** A voter ran as root, with no store ID and `/run` on the root file system. Restarted without its volume, it founded an empty store, though its counter had survived.

**Cause.** Unmounted, the data directory is on the device of `/run`. The counter then went to `/dev/shm`, and only that place was searched for the note.

**Fix.** Every place that a start can choose is searched. A new note replaces those in the other places.

**Cost.** None.

**Test.** `TestNoteOfAVolumeIsFoundOnTheDeviceBeneathIt` (proof/counterfile).
