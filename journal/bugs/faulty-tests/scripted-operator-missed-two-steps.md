# The simulator's operator missed two steps of the runbooks

**Status:** fixed.

**How it showed.** About 2% of fresh seeds did not recover from a disaster. In each that was read, the store waited rightly and said why.

| Seeds | The store | The operator now |
|---|---|---|
| 7018, 7028, 731006 | Waited for the earlier disk of a read replica that a fault had wiped | Gives that disk up, as the runbook says. It does so only for a machine that was started with no readable identity, so a listing that is lost in any other way still fails the seed |
| 731185 | Stopped a new read replica, which the one with the lost writes had reached before the operator's read did | Takes that stop for an answer. The choice, and every check of it, follow as before |
