# A Campaign call that had ended deletes the key of a waiting Go Election

**Status:** open.

**Found by** a model-run test of the clients.

**How it shows.** A Campaign call times out, and its client campaigns again with Go's `concurrency.Election`, the same lease and the same value. It and the next contender then both lead. etcd does the same.

**Cause.** That Election takes the key over without writing it, and never looks at it again. So the first call's withdrawal finds the key unchanged, and deletes it.

**Ways that were weighed.** None has been built.

- Never withdrawing a campaign breaks the promise that a waiter which hangs up loses its key.
- Adding a put to the Election's transaction would show the takeover, but gives a write to any transaction of that shape.
- A new command could record the takeover with no revision, and a second withdraw only a key without such a record. That looks sound, and would let an oldest key be withdrawn too. It needs new replicated state.

**Test.** `TestACampaignThatEndsLeavesTheKeyOfAWaitingGoElection` is expected to fail.
