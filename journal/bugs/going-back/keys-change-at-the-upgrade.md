# The shipping lag covered files that release 6 had encrypted to another key

**Status:** fixed.

**Found by** the model that [tied a prefix to its keys](lag-covered-what-no-restore-could-read.md), from reading. It was then shown on real processes.

**How it showed.** Release 6 shipped with one key, and this build went on with another. The lag was a second, and the new key restored nothing.

**Cause.** Release 6 left no fingerprint, and age hides a file's recipients. The first shipper took its own keys for the prefix's.

**Fix.** It sends the newest base and the changes since once more, as `NAME.again`, beside the new changes. Only then does it write the fingerprint, and count a lag. A reader takes the second copy if no key opens the first. Both are pruned together.

**Options that lost.**

| Option | Why |
|---|---|
| Overwrite the files | The new key may be the mistake |
| Count no lag until the next base | An alert for up to six hours after every upgrade |
| Have the archiver take a base at the upgrade | The old shipper may still be running, and ship that too |

**Cost.** At the first start on such a prefix, one base and up to a quarter of the retention's changes are sent twice, and the lag is infinite meanwhile. A restart in that time begins again. Older points still need the old key.

**Tests.** `TestTheLagCountsNoFileThatRelease6MayHaveShippedWithOtherKeys` failed without the fix. `TestAFileOpensWithTheKeyOfEitherCopy` holds the reader.
