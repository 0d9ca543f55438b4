# A Campaign call that had ended deletes the key of a waiting Go Election

**Status:** fixed. Before a migration's cut, the calls are [now refused](../../decisions/operations/refusals-before-the-cut.md#lock-and-campaign).

**Found by** a model-run test of the clients.

**How it shows.** A Campaign call times out, and its client campaigns again with Go's `concurrency.Election`, the same lease and the same value. It and the next contender then both lead. etcd does the same.

**Cause.** That Election takes the key over without writing it, and never looks at it again. So the first call's withdrawal finds the key unchanged, and deletes it.

**Fix.** The state lists the service calls on each key that such a call created (`state/contender.go`). A library's transaction on that key drops the list, without a new revision.
A withdrawal is now a command that names its call, and it deletes no key that lacks a list. Neither etcd nor an earlier release keeps such lists, so with those the old rule stays.
There, a replica adds a put to the Election's transaction, which writes a key that is taken over again as it is (`api/takeover.go`). The old rule then leaves the key.
An Election that reaches etcd itself, or a replica of an earlier release, fares as it always has there.

**Not chosen.** Never withdrawing a campaign breaks the promise that a waiter which hangs up loses its key.

**Cost.** A new command, and about 30 bytes in the file for each such key. A key that a library has created or taken over is no longer deleted when a service call with its lease ends.
Below version 5 and before a migration's cut, any program that repeats exactly the Election's transaction on its own key `NAME/LEASE` makes a revision, and watchers hear the same value again.
That put was first turned down for this reason, but two leaders are worse.

**Left.** A call whose put arrived after the Election's transaction [still withdrew the key](late-campaign-gives-go-election-two-leaders.md).

**Tests.** `TestACampaignThatEndsLeavesTheKeyOfAWaitingGoElection`, `TestAWithdrawalDeletesOnlyAKeyThatNobodyReliesOn`, `TestBelowVersion5ACampaignThatEndsLeavesTheKeyOfAWaitingGoElection`.
