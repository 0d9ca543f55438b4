# A large transaction of single keys is forwarded as a small read

Open. Found by a model-run test of the core.

**How it showed.** A voter fetched a file over a link of 12 MB/s, while one client repeated a transaction that read 64 keys of 64 KiB.
Of 36 tries, 35 were refused, and so were 29 of another client's 40 reads of one key. With a list of the same keys, or with a range's end
on each get, no call of either client was refused.

**Cause.** `IsOneKey` (`serve/read/query.go`) takes any transaction of single keys for small, whatever its reply. The replica gives each
helper one hop's time and asks the next. Every helper still sends its whole reply, and other reads wait behind those.

**Fix.** None tried yet. A helper could say that the reply is large, and the read could then go on as a large one.

**Test.** `TestLargeTransactionOfSingleKeysIsAnsweredWhileAFileIsFetched` (lab/scenarios), expected to fail.
