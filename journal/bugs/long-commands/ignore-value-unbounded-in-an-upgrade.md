# During an upgrade from the first release, one transaction could copy without limit

**Status:** replaced by [the upgrade rule](../../decisions/operations/upgrade-rule.md): a build runs beside one release only.

**Found by** a model-run review of the documents' caveats, and then shown on real processes.

**How it showed.** Two of three voters were upgraded. A transaction of a few kilobytes kept 300 values of 1 MiB with `ignore_value`, and was applied. The voter of the first release went from 269 to 639 MiB of memory,
in one run. The upgraded ones grew by about 10 MiB, since they spill a long command.

**Cause.** The limit belongs to a kind of command that the first cluster version lacks.

**Fix.** At that version, each upgraded replica on the way to the leader adds up the values in its own file, and refuses a transaction past the limit before it enters the log. Entries apply as they did.
A first try looked only at commands flagged as expanding, and missed those that the first release had passed on, which it does not flag.

**Cost.** At the first version each transaction is decoded once more at each hop. The check evaluates no comparison, so it counts the branch that would copy more.

**Left.** Values can grow between the check and the entry, by what is in flight. Nothing checks a transaction that passes only replicas of the first release.

**Test.** `TestTransactionMayCopyOnlySoMuchDuringAnUpgradeFromTheFirstRelease` (lab/scenarios).

A model-run test of the fix read the change and repeated its test, and found nothing. It tried no other transactions.
