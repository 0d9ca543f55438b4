# Slow lists held every turn of a lagging replica

**Status:** fixed.

**Found by** a model-run test of [the fix that brought turns](../memory-budget/listing-again-doubles-memory.md). No release had it.

**How it showed.** A replica was fetching a file. One client kept 200 lists going there, each of which filtered 300,000 keys. Another client's list of one key took 1.5 to 1.9 s. Beside 60 such lists it took under 9 ms.

**Cause.** A list kept its turn until its first piece, however long its range, its helper or its wait for memory took.

**Fix.** A turn ends after 25 ms. In the same case the short list took 1 to 8 ms.

**Cost.** More than 64 calls can be on their way when processors are full, and memory may then grow more.

**Later.** Turns let in at least 2,560 calls a second, so a call behind about 1,300 slow ones waited over 500 ms. A shorter wait for a turn had been tried, and let the crowd in all at once.
Small lists and new watches now [take no turn](../../decisions/reads/small-lists.md).

**Test.** `TestSlowListsDoNotKeepTheirTurns` (serve/read) fails without the fix.
