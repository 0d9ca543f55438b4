# A forced promotion went without a disk that was set aside

**Status:** fixed.

**Found by** a model-run test of the fixes to promotions and `accept`.

**How it showed.** The only replica with the last 20 writes restarted with a bad byte in its log, and set its disk aside. `promote --force` went on without those writes, with no `--give-up`.

**Cause.** A replica's card described only its live disk, which stays blank without an upstream. A blank disk passed for proof that the replica had no data. [`accept` had the same mistake](accept-ignores-a-read-replicas-doubted-disk.md).

**Fix.** A replica must state that no disk in its directory has data, or be named. The order is also refused if a founder has set aside a disk that reads further than any founder's live one.

**Cost.** Two fields in the card. A blank replica of the fourth release cannot state it, so it must be named. The way to keep such a disk's writes is a restore, to which the old primary does not yield.

**Tests.** `TestForcedPromotionDoesNotGiveUpADiskThatWasSetAside` (lab/scenarios), `TestFounderMayHaveSetAsideABetterDiskThanItsNewOne` (cluster/region).
