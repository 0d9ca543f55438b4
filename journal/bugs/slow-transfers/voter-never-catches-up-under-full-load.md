# Under a full load of large writes, a paused voter never caught up

**Status:** fixed.

**Found by** a model-run test of the swap on real processes.

**How it showed.** 128 writers put random values of 400 KB on three voters with their data in memory. One follower was paused for 2 s. It then fell behind by about 90 MB a second, and swapped every 25 s. Killing the other follower stopped writes for 4.3 to 5.7 s, and once ended 11 of 20 leases of 5 s.

**Cause.** There were two.

- The leader read every large entry twice. A read of 256 KiB took one entry, read the next to find that it did not fit, and dropped it. Each such step also waited for raft's lock. That is why larger appends alone had not helped enough.
- At the highest load that the others take, a voter like them has nothing to gain with, and nothing slowed the writers.

**Fix.** The log is read in pages of whole frames, with one read and one turn of the lock for 2 MiB. If a member still does not gain, the leader [slows the writers, within bounds](../../decisions/swap/slowing-writers-for-a-voter.md).

**Tests.** `TestAPausedVoterCatchesUpUnderAFullLoadOfLargeWrites` was expected to fail, and passes with the pages. `TestWritersWaitForAVoterWhoseLinkCarriesNoMoreThanTheyWrite` fails without the slowdown. `TestWritersDoNotWaitForAVoterThatIsFarTooSlowOrFails` and the models in `raftnode/slowdown_test.go` hold the bounds.

**Cost.** While writers are slowed they wait, and those that do not wait for their answers are refused after 3 s. Members' reports have one more field, which older builds ignore.
