# A copy over 30 s of its link behind never caught up

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** It fetched the same changes again and again.

**Cause.** A pass had 30 s whatever its progress.

**Fix.** A pass goes on while bytes come. One that stalls for 30 s, or passes 256 MiB, gives way to a snapshot. Those two limits have no test.

**Cost.** Writes are refused during that snapshot.

**Tests.** `TestACopyClosesAGapThatItsLinkTakesLongToCarry` (lab/migrationtest).
