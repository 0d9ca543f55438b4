# Below version 5, a Campaign call that arrived late gave two leaders

**Status:** replaced by [a refusal](../../decisions/operations/refusals-before-the-cut.md#lock-and-campaign).

**Found by** a model-run review of [an earlier fix](withdrawal-gives-go-election-two-leaders.md).

**How it showed.** A call timed out, and its client campaigned again with Go's Election. The call's put came second, and its withdrawal deleted the key. The Election and the next contender both won.

**Cause.** The withdrawal asked only whether the key had been written after its own put, and not who had written it before.

**Fix.** Where the state lists no calls, a replica withdraws a campaign's key only if every write of it came from one of its own calls that has failed. It compares their count with the key's version (`api/failedcampaigns.go`).

**Not chosen.** Letting only the creator withdraw leaves the key whenever a retry's put passes the first call's withdrawal, which a slow disk is enough for.
Lock keeps the old rule: a `Mutex` checks its key before it holds, so the harm there is an error, and the new rule would strand locks in its place.

**Cost.** Below version 5 and before a migration's cut, a campaign that is repeated at another replica before the first call is withdrawn, and is then given up too, keeps its key until its lease ends.

**Left, with no fix.** An Election that takes the key over at etcd itself or at an earlier release writes nothing. The store is then the same whether it waits or nobody does, and a waiter that hangs up must lose its key.
Nor does a key show whether a `Mutex` or an Election wrote it, so a failed Lock call can take an Election's. etcd does both.

**Tests.** `TestBelowVersion5ACampaignThatArrivesLateLeavesTheKeyOfAGoElection` failed without the fix. `TestBelowVersion5CampaignsThatAskAgainAndGiveUpLeaveNoKey` keeps the withdrawal.
`TestACampaignThatEndsLeavesTheKeyOfAnElectionThatLeftNoTrace` is expected to fail.
