# Accepted disks that were all empty founded an empty cluster

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** With no volume mounted, `accept` on each empty directory led to a healthy cluster at revision 1 with authentication off, in spite of `existing`.

**Cause.** Founders with no data were refused only if one had a `doubted/` directory.

**Fix.** They are also refused if any was accepted.

**Cost.** To start with no data after `accept`, move the data directories away.

**Tests.** `TestAcceptedDisksThatAreAllEmptyFoundNothing` failed without the fix.
