# With authentication on, a proxy with no certificate discovered nothing

**Status:** fixed.

**Found by** a model's reading of the code.

**How it showed.** It knew only the endpoints that it was given.

**Cause.** The greeting needs a user.

**Fix.** The next greeting for a caller's write asks on its behalf.

**Cost, and what lost.** A proxy whose callers never write still learns of none.

**Test.** `TestAClientWithNoNameDiscoversOnACallersToken` failed without the fix.
