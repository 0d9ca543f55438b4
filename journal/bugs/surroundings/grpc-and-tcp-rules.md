# Small departures from the rules of gRPC, TLS, TCP and file systems

**Status:** fixed.

**Found by** a model-run test against the specifications, and by reading. None had been seen to harm a client.

| Fault | Fix | Test |
|---|---|---|
| An unknown compression got no `grpc-accept-encoding` | The refusal names gzip | `TestAnUnknownCompressionIsToldOfTheKnownOnes` |
| A call that is no POST got 200, and a wrong content type 404 | 405 and 415, over HTTP/2 | `TestARequestThatIsNotGRPCGetsAnHTTPError` |
| A read was answered after its deadline | A Range's late reply becomes `DeadlineExceeded`, and no late unary handler starts | `TestOnlyAReadLosesAnAnswerThatIsLate`, `TestACallPastItsDeadlineIsNotStarted` |
| A header table above the advertised size was accepted | Asking for one ends the connection, once the client has acknowledged the size | `TestAHeaderTableAboveTheAcknowledgedSizeIsRefused` |
| No `close_notify` | It is sent at every close, unless a record is half written | `TestTLSEndsWithCloseNotify` |
| A dark client with data on its way kept its connection until TCP gave up | See below | `TestADarkClientIsDroppedAndOneThatOnlyStopsReadingIsKept` |
| Free space was counted in `f_bsize` | `f_frsize`, also for replies that wait on the disk | `TestFreeSpaceIsCountedInFragments` |
| `EINTR` from `fdatasync` passed for a failed disk | The call is repeated, as are the other raw calls on the file | `TestOnlyAnInterruptedCallIsRepeated` |

Each test failed with its fix taken out, but for the last, which checks only the loop. For that one, `strace` also made every second `fdatasync` return `EINTR`: release 5 exited at its start, and this build took a write.

A write that has started keeps its late answer. etcd's Go client may send a call again after `DeadlineExceeded`.

A client that never announces a table size keeps the default of 4,096 bytes. Refusing it would be by the letter, but would shut out simple encoders for 3 KiB.
One case of h2spec now fails, since it asks for 4,096 bytes whatever the server has advertised. 143 of its 145 pass.

## Why not `TCP_USER_TIMEOUT`

It also counts the time for which the peer's window is closed. With 2 s set on Linux 7.3, a live client that had only stopped reading was cut off after 2.5 s.
Such clients are promised that they skip nothing, and a backup may go unread for 30 minutes. Any limit above that is longer than TCP's own.

So the sweep reads `TCP_INFO`, at most every 20 s and only for a connection that has written (`rpc/dark.go`). It closes one that had data on its way into an open window at two looks in a row, with no segment received between them.
That takes 20 to 40 s. HTTP/1 connections, and a client that goes dark with its window closed, are still left to TCP.

## Cost

`BenchmarkQuietConnections`, in nanoseconds for a call, on three cores of a busy machine. The new side had a certificate store and the check of a read's deadline turned on. Runs alternated.

| | 1 | 2 | 3 | 4 | 5 | Median |
|---|---|---|---|---|---|---|
| Before | 4,260 | 4,194 | 4,122 | 4,272 | 4,014 | 4,194 |
| After | 4,657 | 4,206 | 4,104 | 4,313 | 3,829 | 4,206 |

The difference is within the noise of about 5%. The benchmark has no kernel, so it leaves out the look at `TCP_INFO` and the sending of `close_notify`.
