# Leads in storage that were left

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

| Lead | State |
|---|---|
| The raft log has no scrub | True, by reading. Damage to an old entry is found when it is read, or at the next start. None was built: it would stop a sole voter for an entry that a trim might have removed unread |
| A received file is checked from the kernel's cache | True, by reading. The scrub then reads it from the disk |
| The log retries after a late ENOSPC | Read, and not run. It cuts back to the last synced batch first |
