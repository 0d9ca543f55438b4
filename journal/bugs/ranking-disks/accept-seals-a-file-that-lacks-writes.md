# `accept` sealed a file that lacked writes of its log

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** With one bad byte in a read replica's log, `accept` said that the file had all of its log. The file restored without `--allow-missing-writes`, and had 29 of 40 keys. A voter's directory with no `log/` gave no warning either.

**Cause.** Salvaging a log ends quietly at damage, and both kinds of disk were sealed regardless.

**Fix.** `Disk.EndsAt` judges for voters, read replicas and restores alike, before anything is changed. A file is complete only if the log's last batch can be reached, or the log is gone from a file that was sealed. A voter's identity keeps the verdict, so neither a crash in `accept` nor the fresh log of a start changes it. `accept` says that writes may be missing each time that it is run.

**A failed try.** The first fix kept the verdict in the seal alone. A start then gave the disk an empty log, and the stop sealed it. It also passed over two steps that `TestCrashPoints/accepting_twice` attacks, and was taken back for that.

**Cost.** None.

**Tests.** `TestAcceptSealsNoFileThatMayLackWritesOfItsLog` (lab/scenarios).
