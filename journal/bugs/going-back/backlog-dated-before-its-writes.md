# `history` dated a backlog before its writes were made

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** The archiver was restarted, and missed 45 MB. A deletion from that time was dated 15 s before it was sent, and `--since` left it out.

**Cause.** A backlog has one point, at its end. Entries in the files that filled up before it took the time in those files' names, which is from [before the outage](time-in-a-gap.md).

**Fix.** A reader gives such entries the time of the next point, or else of the next era's start.

**Option that lost.** A point in each full file needs its revision, which the recorder does not know, and would mend no archive that is already written.

**Cost.** A backlog's files are read twice.

**Test.** `TestABacklogIsNotDatedBeforeItsWrites`.
