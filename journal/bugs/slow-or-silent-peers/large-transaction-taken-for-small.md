# A large transaction of single keys is forwarded as a small read

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** A voter fetched a file over a link of 12 MB/s, while one client repeated a transaction that read 64 keys of 64 KiB.
Of 36 tries, 35 were refused, and so were 29 of another client's 40 reads of one key. With a list of the same keys, or with a range's end
on each get, no call of either client was refused.

**Cause.** `IsOneKey` (`serve/read/query.go`) takes any transaction of single keys for small, whatever its reply. The replica gives each
helper one hop's time and asks the next. Every helper still sends its whole reply, and other reads wait behind those.

**Fix.** The reply decides. Once 64 KiB of it has arrived, a transaction of several reads goes on as a large read: the replica waits for that
helper while it is heard, and charges the reply to the client. The protocol is unchanged. Counting the reads was rejected, since two values can be large and fifty small.

**Cost.** Such a transaction can take over 500 ms, where it was refused. One that reads a single key keeps the limit.

**Left.** The first 64 KiB must arrive within one hop's time. They may not if the helper relays the read during a long command, since it gathers the whole reply first.
With 4 MiB over a relay's link of 12 MiB/s, all 3 tries were refused, and 2 of 3 reads of one key after them. With no cap on the link, all 11 were answered. No test holds that case.

**Test.** `TestLargeTransactionOfSingleKeysIsAnsweredWhileAFileIsFetched` (lab/scenarios) failed in both runs without the fix, and passed in all 18 with it.

A model-run test of the fix read 1, 2 and 8 values of 64 KiB over slow links. All 24 tries were answered at 1 and 4 MiB/s, and all 12 were refused at 400 KiB/s.
Waiting for every reply would take the 500 ms limit from small transactions. So a helper now sends the size of a reply of 16 KiB or more ahead of it, as an empty piece, which the third release ignores.
`TestLargeTransactionOfSingleKeysCrossesAVerySlowLink` passes with that.
