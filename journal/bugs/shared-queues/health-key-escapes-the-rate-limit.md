# A read of the key `health` escaped rate limits

**Status:** fixed.

**Found by** a model's reading of the code.

**How it showed.** With no reads allowed, that key was still served.

**Cause.** The branch for `etcdctl endpoint health` skipped the guard.

**Fix.** That read passes the guard too, once the replica has been found healthy.

**Cost.** `etcdctl endpoint health` fails for a user who is over a limit. `/health` and `/readyz` have none.

**Test.** `TestAReadOfTheKeyHealthCountsAgainstARateLimit`.
