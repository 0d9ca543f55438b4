# Followers that kept halting had every sorted list refused

**Status:** fixed.

**Found by** a model-run test of [the fix for a silent peer](silent-peer-delays-a-list.md), which caused it.

**How it showed.** A fetching replica passed a sorted list of 450 KB to a follower, whose link stopped for 450 ms in the middle of the reply. Six tries of six were refused, though the leader's link was sound.

**Cause.** The follower was given up because the leader was left to ask, but the read's 300 ms were over, so the leader was not asked. It thus never came to count as halting, and no follower was ever waited for.

**Fix.** A large read whose helper is given up for silence goes on to those that are left and not halting, even after that time (`read/path.go`).

**Cost.** Each of those that is silent too adds 120 ms before the refusal.

**Test.** `TestSortedListGetsPastFollowersThatKeepHalting` tries in that way until a list is answered. Without the fix every try was refused.
