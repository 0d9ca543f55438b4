# A replica that rejoined found its own client port taken

**Status:** fixed.

**Found by** a model-run test of read replicas after a rollback, in which several hundred set their disks aside on a busy machine.

**How it showed.** Two exited with `--listen-client-urls: ... address already in use` as they opened again. A loop that served, drained and listened again met that once in 7,650 rounds.

**Cause.** Draining closes the listener on a goroutine that nobody waited for. That wakes `Accept` before it frees the port, and each later `Close` returns at once.

**Fix.** `rpc.Server.Serve` closes the listener once, and waits for that. The peer port already did.

**Cost.** None.

**Test.** `TestServeReturnsOnlyOnceItsPortIsFree` (rpc) fails without the fix. With it, none of 900 exited.

A second, model-run check read the fix, and saw its test fail without it and pass 25 times with it. The peer port's listener is waited for already.
