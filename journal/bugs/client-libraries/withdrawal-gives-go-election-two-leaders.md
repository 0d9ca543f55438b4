# A Campaign call that had ended deletes the key of a waiting Go Election

**Status:** fixed from cluster version 5. Open below it, and before a migration's cut.

**Found by** a model-run test of the clients.

**How it shows.** A Campaign call times out, and its client campaigns again with Go's `concurrency.Election`, the same lease and the same value. It and the next contender then both lead. etcd does the same.

**Cause.** That Election takes the key over without writing it, and never looks at it again. So the first call's withdrawal finds the key unchanged, and deletes it.

**Fix.** The state lists the service calls on each key that such a call created (`state/contender.go`). A library's transaction on that key drops the list, without a new revision.
A withdrawal is now a command that names its call, and it deletes no key that lacks a list. Neither etcd nor an earlier release keeps such lists, so with those the old rule stays.

**Ways that were rejected.**

- Never withdrawing a campaign breaks the promise that a waiter which hangs up loses its key.
- Adding a put to the Election's transaction would show the takeover at any version. But a program that registers itself as `NAME/LEASE` sends the same transaction, and its watchers would hear of writes that nobody made.

**Cost.** A new command, and about 30 bytes in the file for each such key. A key that a library has created or taken over is no longer deleted when a service call with its lease ends.

**Tests.** `TestACampaignThatEndsLeavesTheKeyOfAWaitingGoElection`, `TestAWithdrawalDeletesOnlyAKeyThatNobodyReliesOn`. `TestBelowVersion5ACampaignThatEndsLeavesTheKeyOfAWaitingGoElection` is expected to fail.
