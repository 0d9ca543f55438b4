# Replacing gRPC's case `DoCancelAfterBegin`

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

`eadf1a9` replaced that interop case with one of our own, saying that it races. This is a model-made check of the claim, by a reader that did not write the change.

The original cancels its context, closes its side of the stream, and requires `Canceled`. gRPC's client notices a cancellation on another goroutine. So the close can leave first, and a server that answers it at once is right to say `OK`.

| Of 100,000 calls, those that ended `OK` | The original | With no close |
|---|---|---|
| Our server | 1 | 0 |
| gRPC's own server | 0 | 0 |

So the race is real, though rare. The replacement was looser in two ways: it sent no metadata, and it passed if the call failed with `Canceled` before it began. Both are mended.
Like the original, it checks only what the client sees.
