# A spare that could not take a place was chosen again and again

**Status:** fixed.

**Found by** a model-run test of replacements on real processes.

**How it showed.** A spare could not dial the voters, and offered itself through a read replica. The leader replaced it with itself after each `--spare-after`, and a sound spare never had a turn.

**Cause.** Spares were ranked by zone and name alone.

**Fix.** The present heir is never chosen again, and those that a replacement has tried rank last, in turn. Every member keeps that list, so a new leader goes on with it.

**Not chosen.** Testing the spare's way to the voters in its offer would cover only this reason to fail.

**Cost.** None.

**Tests.** `TestASpareThatCannotDialTheVotersIsPassedOver` (sim), with two such spares, failed without the fix.

**A model-run test of the fix** rebuilt a dead heir under its name at a new address, and it was never chosen: the fix knew the heir by its name alone. It now goes by the address too. `TestOnlyTheHeirItselfIsNotChosenAgain` (replace) failed without that.
