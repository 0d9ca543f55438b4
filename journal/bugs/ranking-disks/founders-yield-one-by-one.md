# A repeated promotion founded from the worst disk

**Status:** fixed.

**Found by** a model-run test of members and regions.

**How it showed.** The best founder was lost after only the second best had set its disk aside.

**Cause.** A repeated order left that founder blank.

**Fix.** An order that drops a founder has such a replica take its disk back.

**Cost.** It reads through its file again.

**Tests.** `TestFounderTakesItsDiskBackIfTheBetterOneIsGivenUp` (lab/sim).
