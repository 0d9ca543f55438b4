# A registration overwrote its successor's key

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** An operator deleted a registration's key, and another registered it. The first one's `Put` then took the key back, and both held it for good. A restore that kept a lease and lost its key did the same.

**Cause.** `Put` relied on the lease alone, but a key can leave a lease that lives.

**Fix.** `Put` is a transaction that requires every claimed key to be on the lease. A key beside the claim must be on that lease or on none. Each renewal also reads the claim, so a holder that never writes is told too.

**Cost, and what lost.** One linearizable read for each renewal, and `Put` needs the right to read. The benchmark's fleet does not make that read. A watch on the keys would tell sooner, and lost: it needs a second stream, counts against caps and must be resumed past compactions.

**Test.** `TestAPutLeavesASuccessorsKeyAlone`, `TestARegistrationNoticesThatItsKeyIsGone` failed without the fix.
