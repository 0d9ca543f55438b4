# At a lagging replica, a new login had no limit on its reads

**Status:** fixed.

**Found by** a model-run test of quotas and limits.

**How it showed.** A user with `--reads 0` got 40 of 40 reads answered at a replica that had lost its link to the leader.

**Cause.** The file lacked the session, so the guard took the caller for one who would be denied, and charged nothing. A peer then allowed the read.

**Fix.** A read is charged if the file permits it to the user whom the token's signed claim names, and the login is later than the file. A login past all that the replica has shown is first tried with a linearizable read, so that an ended token cannot claim one.

**Test.** `TestReadLimitBindsALoginThatTheFileLacks`.

**A failed try.** Without that read, the first read after each login at another replica passed.

**Found later,** by a model-run review of the fix: that read went on after its caller had left, and a newcomer's writes were examined twice for nothing.
It now ends with the call (`TestTheTryOfALoginThatTheFileLacksEndsWithItsCall`), and only reads get the second look.
