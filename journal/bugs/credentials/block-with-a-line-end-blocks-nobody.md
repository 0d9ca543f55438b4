# A block from a CRLF list succeeded, and blocked nobody

**Status:** fixed.

**Found by** a model-run test that gave `swapline access block` the lines of a file from Windows.

**Cause.** The name was stored with its `\r`. The guard against a misspelt name passed, since a pattern's `*` fits that too.

**Fix.** The replica refuses a new block or pattern with a control character or a space at one end, and a URI with no source. The check comes before the log, so old entries apply as they did, and such a block can still be removed. The guard's two hints now fail the command.
`quota set-user` and `rate set-user` need a user that exists, so they did not have the fault.

**Test:** `TestABlockThatMayHaveMissedItsNameFails`.
