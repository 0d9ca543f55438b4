# `accept` sealed a file that lacked writes of its log

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** With one bad byte in a read replica's log, `accept` said that the file had all of its log. The file restored without `--allow-missing-writes`, and had 29 of 40 keys. A voter's directory with no `log/` gave no warning either.

**Cause.** Salvaging a log ends quietly at damage, and both kinds of disk were sealed regardless.

**Fix.** One function seals, for voters and read replicas. It does so only if the log is whole and all applied, or is gone from a file that was sealed before. Otherwise `accept` says that writes may be missing, each time that it is run.

**Cost.** None.

**Tests.** `TestAcceptSealsNoFileThatMayLackWritesOfItsLog` (lab/scenarios).
