# The list of a partial file's changes was outside the budget, and files passed their limit

**Status:** fixed.

**Found by** a model-run reading of the code.

**How it showed.** It was not seen to do harm. Each leap or file for a partial replica held 16 bytes for each change, and one huge revision made every feed begin a file at once.

**Cause.** Only deltas were charged, and the limit on files was checked only when a feed was accepted.

**Fix.** The list is charged, and takes at most 64 MiB. If it cannot grow, it keeps the earliest changes, and the index is walked again for the rest. The pieces are the same either way. Every new file waits its turn.

**Not chosen.** Waiting for the memory. A transfer holds its list for minutes, so feeds would have stalled each other.

**Cost.** A prefix with over four million changes takes several walks, and so does one with over 131,072 while memory is short. Each list may take 2 MiB beyond the budget.

**Tests.** `TestPartialFileIsTheSameThoughMemoryIsShort` and `TestFileWaitsItsTurnAndIsChargedWithItsList`.
