# The client missed new voters for two minutes

**Status:** fixed in part.

**Found by** a model's reading of the code, and then its test.

**How it showed.** If every replica that the client knew was replaced and stopped within two minutes, it found none.

**Cause.** It looked for replicas only at that interval.

**Fix.** It also looks within half a second of losing a replica, even if it is idle.

**What is left.** A replica that sends its clients away takes no new connection. So if that was the last one that a client knew, and it is stopped before it returns as a read replica, there is nobody to ask.
Only the replica could tell it in time. A stream that waits for that would cost a replica memory for every client, and gRPC hands the text of a GOAWAY only to open streams. Neither was built.

**Cost.** An idle client dials again when its replica goes, where it used to wait for its next call. Each move makes one more greeting.

**Test.** `TestAnIdleClientFollowsTheVotersAsTheyAreReplaced` failed without the fix. `TestAClientFindsTheHeirOfItsLastEndpoint` still fails.
