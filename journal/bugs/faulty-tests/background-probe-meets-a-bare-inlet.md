# A test of elections crashed now and then

**Status:** fixed.

**Found by** a full run of the checks, under the race detector. It crashed again in a batch of repeated runs.

**Cause.** A follower's first heartbeat starts its test of the way to the leader, in the background. Some tests then put in an inlet with no connection, which no real node has. A late goroutine met that. The product was not at fault.

**Fix.** The rig starts no such test of the way, which none of its tests looks at. Their steps and assertions are the same.

**Test:** `TestAFollowerThatIsBehindWithItsLeadersMessagesDoesNotCampaign`. The same batch then passed, with 300 runs of each test.
