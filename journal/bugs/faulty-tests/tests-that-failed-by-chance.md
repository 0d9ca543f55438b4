# Three tests that failed now and then

**Status:** fixed.

Each was the test's fault. Two had a whole change refused, and a model-run check of the released code met the third.

| Test | Cause | Change |
|---|---|---|
| `TestRefusedCallHarmsNoOtherBehindNginx` | nginx closes a client's connection after 1,000 requests, and gRPC does not send a 3 MB put again. etcd fails as often | That limit is out of reach. The calls and assertions are the same |
| `TestEachBadDiskHealsByItself`, `file halved` | A kill inside the first flush leaves megabytes that no root names. Halving such a file damaged nothing, so no install was owed | The file is halved until its last commit cannot fit |
| `TestLargeDeletionIsHeldOnceAndGivenBack` | It ended a client and then closed its outbox. A blocked send could return in between and end the client again, which panicked | The outbox does both, once |
