# No test judged a freeze, and other fault tests checked less than they claimed

**Status:** fixed.

**Found by** a model-run review of the tests.

**The freeze.** Every torture run under `go test` deleted the verdict *a replica does not freeze*, since a busy machine can starve a replica so that it misses pings too.
The recorder now asks the kernel: how long the replica's threads were ready without a processor, what the host stole, and whether its pages came from the disk (`torture/starvation.go`).
A silence is excused if that explains a fifth of its delay. A replica that blocks or is stopped adds to none of these. `TestNoReplicaFreezesInASwap` judges the verdict, and passed 18 runs of 18 on three overloaded cores. A build that stops for 1 s in each swap failed it in two runs of three there. The pass came beside 24 spinning processes.

Judging it in every run was tried, on three overloaded cores. One run of 14 failed: four reads waited up to 0.6 s for a TLS handshake with a read replica, which then reset the connection. The cause was not traced.
The limit counts on an established connection, so the runs that restart replicas still leave the verdict out.

| Test | What it missed | Now | On a broken build |
|---|---|---|---|
| `TestTricklingTransferIsAbandoned` | The proxy passed 64 KiB every 3.2 s, which is over the limit on silence | It passes 1 KiB at a time, and the log must name the least rate | Fails with no least rate |
| The divergent log among the crash points | The leader usually overwrote the log first | `TestRestartAfterAnInstallDropsADivergentLog` also starts the replica alone, and reads its log | Fails in 10 runs of 10, if a restart ignores the term |
| Compressed raft entries | They are off on loopback | `TestCompressedEntriesOutlastACutAndTheLeadersDeath` builds with the tag `packall`, and counts the bytes sent | Fails if they do not unpack |
| A voter's default fan-out | Every scenario set it to four | `TestReadReplicasOutliveAVoterThatFeedsItsDefaultFanOut` kills a voter that feeds six, under a checked load | Not tried |
