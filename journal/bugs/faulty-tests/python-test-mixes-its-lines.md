# The Python test of lost rights failed now and then

**Status:** fixed.

**Found by** a full run of the checks, after an earlier one had passed.

**How it showed.** `TestPythonHearsThatItsWatchLostItsPermission` waited for `error lost`, and its script had printed `errorerror  lost`. The server's answers were right.

**Cause.** The refusal reaches both the callback's thread and the main one. Unbuffered, Python's `print` writes each word by itself, so the two lines mixed.

**Fix.** The script writes each line in one call. The test's steps, limits and expected lines are the same.
In a script with two threads that wrote 4,000 such lines, `print` left 1,006 lines wrong, and the single call none.
