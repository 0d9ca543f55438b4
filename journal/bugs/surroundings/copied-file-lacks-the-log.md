# The manual's copy of a leaderless replica lacked its last writes

**Status:** fixed.

**Found by** a model-run test of the recovery tools.

**How it showed.** After a crash of all voters, one came back and refused a backup. Its storage file, copied as the manual said, had 0 of its last 40 writes.

**Cause.** Those writes were only in the log. The manual was wrong.

**Fix.** The manual copies the whole directory and runs `accept` on the copy, which applies the log. It says the same of kept disks, and a restore with `--skip-hash-check` says what a bare file lacks.

**Not chosen.** Having a replica that waits for a majority apply its log would narrow the gap and not close it. The commit index of the last acknowledged write is not on the disk, and a
replica may not apply what it does not know to be committed. A restore cannot refuse a bare file either: nothing in it says whether a log went on from it.
Even the committed part cannot simply be applied: a long command in it may not be published before its leader has lifted the read barrier.

**Cost.** Room for a copy of the log.

**Test.** `TestAcceptedCopyRestoresWithTheWritesOfItsLog` follows the new steps. The fix is to the steps, so it passes on the earlier build too.

## The seal

"Nothing in it says" was ours to change. One spare byte of the root now says that the log had nothing more. `accept` sets it, and so does a replica that closes its disk with the whole log applied, whether it stops or sets the disk aside.
Every start already wrote the root again, and the third release writes zeros there, so going back to that release breaks the seal too. A restore refuses an unsealed file.

- **A seal alone refused too much.** A read replica that restarted and was then killed has an unsealed file and an idle log. So a file that is still in its directory is checked against the log beside it.
- **An image is no proof.** The plan was to pass any image as a backup. But a replica's file is an image from a swap until its next commit. Only the final checksum marks a backup.
- **A marker beside the file** would not travel with a copy, and an entry in the state would have changed its hash.

It costs two syncs at a stop. `TestFileCopiedWithoutItsLogRestoresOnlyIfItHasEveryWrite` holds it.
