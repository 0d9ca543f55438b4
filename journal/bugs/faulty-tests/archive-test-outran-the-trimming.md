# A test of the archive outran the trimming of the logs

**Status:** fixed.

**Found by** CI, in which `TestArchiveFetchesFromVotersOfTheFourthReleaseWhileOneHasTheEntries` failed once, after 3.17 s. Its message was not kept.

**A wrong guess** was load: 190 runs on busy cores all passed. On quiet cores, with the data in memory, one run of 30 failed, after 3.00 s.

**Cause.** The test wants a gap once no log has the entries. It waited for a flush, but a log is trimmed only at the next heartbeat. On a quick disk the archive fetched the entries first, and rightly had no gap.

**Fix.** The test waits until each short log is trimmed. That also makes sure of what its second step only assumed: that the leader alone has the entries.

**Lesson.** Look for unsteady tests on a quick machine too, and not only on a slow one.
