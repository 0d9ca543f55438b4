# A spare whose disk hung as a learner blocked every other spare

**Status:** fixed.

**Found by** a model-run test of replacements on real processes.

**How it showed.** It still answered, so the leader waited for it to catch up, with no limit.

**Cause.** Only silence let a spare supersede an heir, or act beside a learner.

**Fix.** A learner that is not ready to vote, and has saved nothing new for a spare's `--spare-after`, counts as lost too.

**Cost.** A learner whose transfer of a file takes longer than that can lose the place to a spare that already has the data. A new leader counts from zero.

**Tests.** `TestASpareWhoseDiskHangsAsALearnerIsPassedOver` (sim) failed without the fix.
