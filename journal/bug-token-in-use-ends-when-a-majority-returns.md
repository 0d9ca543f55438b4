# A token in use at a survivor ends when a majority returns together

**Found by** a model-run test of the fix for [a voter that returns late](bug-tokens-in-use-end-when-a-voter-returns.md). The second release has it too. **It is open, and no fix has been tried.**

**How it shows.** Most voters are down for over a TTL, while a token is in constant use at a surviving voter or read replica. They return together, and the token ends: 2 of 3 runs with three voters and with five, and 2 of 2 at a read replica.
It lasts if they return 2 s apart.

**Cause,** by reading. Their votes move the token clock before the survivor's report of the use commits.

**Test.** `TestTokenInUseAtASurvivorOutlastsAMajorityThatReturnsTogether` is expected to fail.
