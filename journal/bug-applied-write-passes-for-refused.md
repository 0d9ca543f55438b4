# An applied write could get the code of a refused one

**Found by** a model-made comparison of the documents' promises. It was not shown on real processes.

**How it shows.** Replies to writes that commit together share one limit. A write past it was applied and got `ResourceExhausted`, which is also the code of `too many requests`. A client that retries on that code applies it twice.

**Fix.** It gets `Unavailable`, with the same message, as a reply that finds no room in the transport does. That is the code of an unknown outcome. The state does not change, so no cluster version is needed.

**Cost.** A program that looked for the old code must look for the new one.

**Test.** `TestAnAppliedWriteWithNoRoomForItsReplyDoesNotPassForARefusedOne` failed without the fix.

A model-run test of the fix showed the new code on real processes. **It does not help npm's `etcd3`,** whose default policy sends any call again on either code, as it does after a broken connection.
One transaction was applied four times, with this build and with 1a11b0e. A code that it does not retry would say that the write had no effect. A comparison of the key's revision guards against it.

That part is open, and `TestNodesWriteAppliesOnceThoughItsReplyHasNoRoom` (clienttest) is expected to fail: with a heap of 128 MiB and a reply of 40 MiB, one transaction applied three times in 3 runs of 3.
The client's source retries seven codes. `DataLoss` is not among them, but programs that follow the guarantees take any code but `Unavailable` for a refusal, and would repeat the write themselves.
Cutting the reply short would be a wrong answer. Refusing the write needs every replica to agree on the reply's size before the command applies, and their heaps differ.
