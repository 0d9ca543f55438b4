# An applied write could get the code of a refused one

**Status:** replaced by [jobs](../../decisions/writes/jobs.md).

**Found by** a model-made comparison of the documents' promises. It was not shown on real processes.

**How it shows.** Replies to writes that commit together share one limit. A write past it was applied and got `ResourceExhausted`, which is also the code of `too many requests`. A client that retries on that code applies it twice.

**Fix.** It gets `Unavailable`, with the same message, as a reply that finds no room in the transport does. That is the code of an unknown outcome. The state does not change, so no cluster version is needed.

**Cost.** A program that looked for the old code must look for the new one.

**Test.** `TestAnAppliedWriteWithNoRoomForItsReplyDoesNotPassForARefusedOne` failed without the fix.

A model-run test of the fix showed the new code on real processes, and that [it does not help npm's `etcd3`](../client-libraries/node-repeats-a-write-whose-reply-is-dropped.md).
