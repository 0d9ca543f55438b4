# A large watch request ended all of a Go client's watches when memory was short

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** In a burst of large puts, a new watch on a key of 5,000 bytes ended the client's other watches for good. No release had this.

**Cause.** When streams' requests came to be charged, the charge for decoding kept the refusal of unary calls, which Go's client takes as final.

**Fix.** It uses the stream's refusal, `Unavailable`, on which clients resume.

**Test.** `TestAStreamWithNoRoomToDecodeARequestEndsAsUnavailable`.
