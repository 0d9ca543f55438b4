# A Lock or Campaign call that had lost its place wrote its key again

**Status:** fixed. No release had it.

**Found by** a model-run test of earlier fixes to locks.

**How it showed.** A client cancelled a waiting call while its link to that replica was dark, and went on elsewhere. The key came back and held for nobody, even after an unlock. An old campaign also replaced the value of the live leader.

**Cause.** Three fixes let a call queue again: after [its turn had lapsed](dead-replica-keeps-a-waiters-key.md), and after another [Lock](ended-lock-call-ends-the-retrys-wait.md) or [Campaign](late-campaign-fails-its-retry.md) had withdrawn its key. Each took a call that had not been cancelled for one whose client still waits.

**Fix.** A call puts its key once. If it loses its place, it fails with `Aborted`, and only its client can ask again.

**Not chosen.** A ping before the second put: the link can go dark just after the answer.

**Cost.** A client that does still wait gets an error. That included [a retry whose first call arrived after it](overtaken-retry-is-aborted.md).

**Tests.** `TestAWaiterWhoseTurnLapsedInACutWritesNoKeyAgain`, `TestACampaignWhoseKeyIsTakenBackWritesNoKeyAgain`, `TestALockWaiterWhoseKeyIsTakenBackIsToldSo`. They replace three with the same steps that required the second put.
