# A transaction of 256 or more puts got a wrong reply, or crashed its replica

**Status:** fixed.

**Found by** a model-run test of single requests and settings.

**How it showed.** With `--max-txn-ops 2048`, 600 puts got 88 responses, 1,100 puts in the failure branch got `succeeded`, and 300 puts made the replica panic.

**Cause.** A `Plain` reply has eight bits for its number of puts, which was enough until the limit became a setting. Higher bits ran into its flags.

**Fix.** A longer branch has an ordinary reply. No entry applies differently. A search for other lengths, counts and places that are cut to 8 or 16 bits found none that follows a setting.

**Test.** `TestTransactionOfManyPutsNamesItsBranchAndAnswersEach` failed at 256 puts without the fix. The script that showed the bug passes.

**Not mended.** A leader of f7ed10af still packs the number. [An upgraded replica mends that](old-leaders-reply-to-many-puts.md), but the others do not, so the changelog says to keep such transactions until the upgrade is over.
