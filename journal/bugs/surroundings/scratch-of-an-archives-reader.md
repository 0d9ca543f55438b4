# A check of a bucket filled `--scratch`, and SIGHUP left decrypted data there

**Status:** fixed.

**Found by** model-run tests of the restore runbook, and of `history`.

**How it showed.** `snapshot status` needed room for four bases, where the manual says one. A closed terminal left `history`'s copy of the store behind.

**Cause.** Four files are checked at a time, and each base was fetched whole. SIGHUP ended the process before its clean-up.

**Fix.** A reading holds one base at a time, which also bounds a restore that falls back on an older one. SIGHUP cancels the three commands that read an archive, unless `nohup` has it ignored.

**Cost.** A bucket's bases are fetched one after another.

**Tests.** `TestACheckHoldsOneBaseAtATime` and `TestAClosedTerminalLeavesNothingInScratch`.
