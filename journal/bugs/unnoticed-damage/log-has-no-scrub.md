# The log has no scrub

**Status:** open. See the [known issue](../../../docs/known-issues.md#damage-in-the-log-is-found-only-when-it-is-read).

**Found by** [a model-run review of storage](../../reviews/leads-storage.md), by reading. A changed byte in an old entry then went unreported on a running voter.

**Cause.** The scrub reads only the storage file. An entry's checksum is checked when the entry is read, so the damage is never believed.

**Why it stays.** None was built. A voter answers damage by setting its disk aside. A scrub would so stop a sole voter over an entry that its file already holds, and that a trim would have removed unread. It should first be able to trim past such an entry.

**Test.** `TestScrubFindsDamageInTheLog` is expected to fail.
