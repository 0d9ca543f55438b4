# Review of the archive and `swapline revert`

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A model that wrote neither read all of [the archive](../decisions/operations/archive.md) and of [the revert](../decisions/operations/revert.md)'s client. It did not read the members' notes of revisions' times.
It then followed the manual with three voters and an archiving replica, TLS and users, through a swap, an election and the loss of all four.
About 45 commands with bad input or without rights went to `quota`, `rate`, `leases`, `top`, `revert`, `upgrade` and `snapshot restore`. None did harm.

Each of these has a test that failed first.

| Found | Cause | Now |
|---|---|---|
| A restore that followed the command's own advice lost users and brought back revoked rights | Over a minute after a disaster, it says to pass the last revision. That stops at the last write of a key, and other changes make no revision | It offers the point's time first, and says what the revision leaves out |
| An abandoned era could pass for the newest | An archiver whose files were deleted or reverted counts its eras again, while the copy keeps the higher ones. A current `0-newest` vouched for any era | Refused, if that file names a later time in another era |

Read, with nothing found: a swap or rollback between a base's checkpoint and its name, entries recalled from another history, a hole in a copy, pruning across eras, and a revert's retries, conditions and broken streams.

Left as it is:

- A copy that was whole under a minute ago restores with no `--until`, and lacks what came since. No file in it can show that. The command prints the point's time.
- A revision that only an abandoned era can restore is restored from that era.
