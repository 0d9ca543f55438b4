# A distant peer that was slow to list was taken for silent

**Status:** fixed.

**Found by** a model-run test of the fix for [a silent peer](silent-peer-delays-a-list.md), from another's reading of it.

**How it showed.** A voter fetched a file at round trips of 300 ms. Of 8 sorted lists that took its peers 0.7 s each, one was refused, and another took 0.5 s longer. On a fake clock, the first such list was refused at round trips of 220 ms, and answered at 170.

**Cause.** The first ping left after a quarter of the patience. From a round trip of about 210 ms, it could not come back within the rest.

**Fix.** A peer whose round trip is over that quarter is pinged as the call starts, and at every look (`peer/silence.go`). The patience is the same. All 8 lists were then answered.

**Cost.** Up to a ping every 15 ms to each distant peer that has a list.

**Test.** `TestADistantPeerThatIsSlowToListIsNotTakenForSilent` (serve/read) failed without the fix.

A second, model-run check read the fix, and saw its test fail without it and pass 25 times with it. It ran no distant peer.
