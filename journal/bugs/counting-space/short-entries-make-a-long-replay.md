# Short entries that write much made a long replay

**Status:** fixed.

**Found by** a model-run measurement of [what a stored byte stands for](a-stored-byte-stands-for-thousands.md). A value of 1 MB is never a difference, but a put with `ignore_value` copies it from 60 bytes of log.

**How it showed.** A voter missed 10,000 such puts, and replayed 10 GB for 5.3 s, though the file had 88 MiB. The log keeps a million of them, which would take about ten minutes.

**Cause.** The log was trimmed by its own size alone.

**Fix.** It is also trimmed once its entries have written 32 times what it may keep (`node/store/work.go`). That voter now takes the file, in 1.1 s. Steps of a large deletion count in the same way.

**What is left.** The count is in memory, so entries from before a start go only once that much has been written after it.

**Test.** `TestTheLogIsTrimmedByWhatItsEntriesWriteToo`.
