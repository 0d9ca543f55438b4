# Watch streams that were closed as jetcd closes them never ended

**Status:** fixed.

**Found by** a model-run recreation of [a report against jetcd](https://github.com/etcd-io/jetcd/issues/1510).

**How it showed.** jetcd has a stream for each watcher. It closes one by a cancel request and a half-close, and never resets it. After 16,384 of them the connection had no place left,
so every later call waited in the client, and its lease expired. Pings passed and nothing was logged.

**Cause.** A stream stayed open after its last request, since the client may still be listening. Nobody asked whether there was anything left to hear. etcd leaks such streams too, but has no limit on them.

**Fix.** A stream whose requests have ended and that has no watcher ends with `OK`, after what it has queued. The check follows the half-close and each cancellation, so it covers a last watcher that is refused or compacted.
The JSON gateway half-closes each watch whose body is complete, so those end too.

**The other streams.**

| Stream | Finding |
|---|---|
| Keep-alive | Already ends once its last request is answered. It now has a test |
| Observe | Can always have a next leader to send |
| gRPC's health watch | Its specification keeps it open, even for an unknown service |
| Snapshot, RangeStream | End with their data |

**Not run.** Neither Debian nor conda-forge has jetcd, so the tests imitate its frames in Go.

**Tests.** `TestAStreamThatCanSendNothingMoreIsEnded` failed in five of its six cases without the fix. `TestAHalfClosedWatchStreamServesItsOtherWatchers`.
