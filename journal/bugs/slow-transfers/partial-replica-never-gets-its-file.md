# A partial replica's transfer was abandoned, and retried from its dead view for ever

**Status:** fixed.

**Found by** a model-run test of watches and partial replicas, on real processes.

**How it shows.** Eight partial replicas began slow transfers under heavy writes. One had lost its feed 566 times, and was not ready, 30 s after its link became fast.

**Cause.** The file was read from a plain view, whose overlays made it expire after a minute. Each new feed was given that view again, and renewed its loan.

**Fix.** The file comes from a flushed view that counts as a transfer, and lasts while it moves. A loan whose view has expired ends. The upstream logs why a feed failed.

**Cost.** One flush for each new file.

**Test.** `TestTransfersViewOutlastsEveryLimitWhileItMoves`, `TestFileWhoseViewHasExpiredIsBegunAgain`.
