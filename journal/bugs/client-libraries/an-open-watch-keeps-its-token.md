# A client that only watched lost its token, and then its watches

**Status:** fixed.

**Problem.** Only calls counted as uses of a token. A client that just watched for a TTL had an expired one, and its next new watch or reconnection ended all its watches.
That met [Node's client](expired-token-ends-nodes-open-watches.md) and [Go's with no password](expired-token-ends-go-clients-open-watches.md). Every attempt to mend the refusal failed, as those entries tell.

**Fix.** A stream with a watcher counts as a use. This had been rejected for breaking the promise that an idle token ends. But a client that is being sent data under a token is not idle, and whoever holds a token could always keep it by polling.
A stream with no watcher does not count, and a change of password still ends both token and stream.

In each twentieth of a TTL, the keeper asks for the tokens of open watches, and extends those that have had a quarter of their life (`token/held.go`).

| Option | Verdict |
|---|---|
| A timer for each stream | An idle stream should cost nothing |
| Use every such token each quarter of this replica's TTL | Too slow for a token from a replica with a shorter TTL, and all come in one burst |
| Use every such token in each period | Five times the writes |

**Cost.** By calculation, 90,000 watching tokens with a TTL of an hour are about 100 extensions a second, and each is looked up three times in three minutes. It was not measured.

**Left.** A replica that is paused for a whole TTL reports nothing. The old behaviour then applies, so the mark on tokens from outside Go stays.

**Tests.** `TestAnOpenWatchKeepsItsTokenAlive` and `TestNewWatchAfterAnIdleTTLLeavesNodesOpenWatchesAlone` failed without the fix. `TestAStreamWithNoWatcherKeepsNoTokenAlive`.
`TestStreamsOpenNothingNewAfterTheirTokenButWatchesGoOn` now pauses a replica to make its tokens expire.
