# A member that has missed 1,024 elections gives up a sound disk

**Status:** open. See the [known issue](../../../docs/known-issues.md#a-member-that-has-missed-1024-elections-sets-a-sound-disk-aside).

**Found by** a model's reading of [the design of epochs](../../decisions/membership/epochs.md), and confirmed by a test of the store.

**Cause.** A file remembers 1,024 epochs. If the disk's last one is older, nothing shows whether the file went on from that disk, or from a revert that lost its writes.

**Why it stays.** Taking the file on trust would delete what may be the only copy of such writes. Remembering every epoch would change what released entries do to the file, and let the list grow without end. Neither was tried. The disk goes to `kept/`, and the member rejoins under a new ID.

**Test.** `TestASoundDiskThatMissedVeryManyElectionsTakesAFile` is expected to fail.
