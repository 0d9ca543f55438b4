# The end of a JWT cancelled a current, quiet watch as compacted

**Status:** fixed.

**Found by** a model-run test of access on release 6, with a new JWT for each call.

**Cause.** `Namer.Limit` ended the call itself, past the code that sends progress. So did the end for lack of a leader.

**Fix.** `streams.end` in package `api` is the one way to end a stream from outside its handler, and takes a watch through `Stream.Move`. No event is queued after that.

**Cost.** A client that does not read has 4 s to take what was queued before its JWT ended.

**Test:** `TestAWatchIsToldHowFarItGotBeforeItsJWTEnds`.
