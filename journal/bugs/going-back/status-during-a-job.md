# `snapshot status` counted 400,000 keys in a backup whose restore had none

**Status:** fixed.

**Found by** a model-run test of the operator's tools, with a backup taken during a large deletion.

**Cause.** Status read the file as it was, where a job's changes are hidden. A restore finishes the job.

**Fix.** For such a file, status describes the copy that an export would make. It also refuses a mirror that is in the middle of a copy, as a restore does.

**Test.** `TestRestoreFinishesAJob`, which used to require the wrong count. It now compares the status with the restore.

**Cost.** Room and time for a copy of such a file in the temporary directory.
