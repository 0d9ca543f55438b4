# The manual's copy of a leaderless replica lacked its last writes

**Found by** a model-run test of the recovery tools.

**How it showed.** After a crash of all voters, one came back and refused a backup. Its storage file, copied as the manual said, had 0 of its last 40 writes.

**Cause.** Those writes were only in the log. The manual was wrong.

**Fix.** The manual copies the whole directory and runs `accept` on the copy, which applies the log. It says the same of kept disks, and a restore with `--skip-hash-check` says what a bare file lacks.

**Not chosen.** Having a replica that waits for a majority apply its log would narrow the gap and not close it. The commit index of the last acknowledged write is not on the disk, and a
replica may not apply what it does not know to be committed. A restore cannot refuse a bare file either: nothing in it says whether a log went on from it.
Even the committed part cannot simply be applied: a long command in it may not be published before its leader has lifted the read barrier.
So a bare file that is copied after a crash still lacks those writes, and `TestFileCopiedWithoutItsLogAfterACrashHasEveryWrite` is expected to fail.

**Cost.** Room for a copy of the log.

**Test.** `TestAcceptedCopyRestoresWithTheWritesOfItsLog` follows the new steps. The fix is to the steps, so it passes on the earlier build too.
