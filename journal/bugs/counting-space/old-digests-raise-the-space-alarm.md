# Digests of compacted history raised the space alarm

**Status:** fixed.

**Found by** a model-run test of the limits on real processes.

**How it showed.** Clients contended for one key, and one transaction in a hundred wrote. Under a quota of 4 MiB, `NOSPACE` then came at 2.2 MB of live data.

**Cause.** Each 128 entries that make a revision leave a page of digests. Compacted pages went only as later entries came, so the quota's last resort freed next to nothing.

**Fix.** The sweep removes them, once it has passed the records, and the applier no longer does. The rule for which pages may go is the same, so every replica that could be compared with a file before a compaction's end still can.

**Not chosen.** Counting the pages in `Unswept`. Without that, a step of shedding can free more than it needs to, but never more than the eighth of the revisions that is due.

**Cost.** One more seek in each flush, and none in the applier.

**Tests.** `TestTheStoresOwnTablesRaiseNoAlarm` (upkeep) failed without the fix. `TestAFileKeepsDigestsOnlyWhileItKeepsTheirRevisions` now waits for the sweep in place of more entries.
